# D5: `fsck --repair` takes a sound folder from its place

**Found by** a tester, a model, on real processes.

**How it showed.** During a check, a job moved a folder away and back, and made a file in it after each move. `fsck` said that the folder had two names. `--repair` then removed the real one, and put the folder in `lost+found`.

**Cause.** `fsck` trusts the names that it has read from different shards if the inode's `Named` was the same before and after. But each change of an entry rebuilt the folder's row from its attributes alone, which set `Named` back to zero.
The owner's guard against an outdated repair compared the same zeros.

**Fix.** `setEntry` changes the stored row. The only other place that builds a row from attributes is the birth of an inode.

**Cost.** Each change of a name reads its folder's row once more, from memory. That was not timed.

**Test.** `namespace.TestAFolderThatHasMovedAndComeBackIsNotRepaired`.
