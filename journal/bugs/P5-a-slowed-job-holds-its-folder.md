# P5: a slowed job holds up other users in its folder

**Open.**

**Found by** a tester of projects, a model.

**How it showed.** One user looked up 17,900 absent names a second in a folder. Beside another user's job that made files there, that fell to 1,300, and to 210 once the job was slowed.
Beside a slowed job of 100 threads, one look-up took a second. Writes in another folder kept their speed.

**Cause.** The kernel holds the folder's lock for the whole of a create, a removal or a rename, and the mount delays the request itself.

**Why it is open.** A loop of `mkdir` or `unlink` need send no request outside that lock, so the mount has nowhere else to delay it.

**Test.** `mount.TestASlowedUserHoldsUpNobodyInItsFolder` is marked as expected to fail.
