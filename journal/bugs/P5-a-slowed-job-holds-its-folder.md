# P5: a slowed job holds up other users in its folder

**Found by** a tester of projects, a model.

**How it showed.** One user looked up 17,900 absent names a second in a folder. Beside another user's job that made files there, that fell to 1,300, and to 210 once the job was slowed.
Beside a slowed job of 100 threads, one look-up took a second. Writes in another folder kept their speed.

**Cause.** The kernel holds the folder's lock for the whole of a create, a removal or a rename, and the mount delayed the request itself.

**Fix.** Such a delay ends as soon as a user who is not slowed wants the folder, and none begins for the next 2 s. The mount cannot see who waits for the lock. So it drops the folder's attributes first, and whoever enters the folder must ask for them before it waits.
That failed once in ten runs, when the other user had entered just before. So a thread's first change in a folder is not delayed either.
The slowed thread pays the time at its next close or write. A rename between two folders holds a lock of the whole mount, and is never delayed.

**Limit.** A loop of `mkdir` or `unlink` need send no request outside the lock. It runs at full speed while another user of its worker is in that folder.

| Option that was not built | Why not |
| --- | --- |
| Never delay under the lock | `rm -rf` could not be slowed at all. |
| Delay the walk before the call, after probing the lock with a notification | A probe waits for the lock uninterruptibly, so a serving process that died just then could not be replaced. |
| Stop the thread with a signal or `ptrace` | Its program would see that. |

**Test.** `mount.TestASlowedUserHoldsUpNobodyInItsFolder`.
