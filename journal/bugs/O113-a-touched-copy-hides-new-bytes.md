# O113: a repeat without `--verify` misses new bytes if the copy has changed since

Found by a tester of imports, a model. **It is open.**

**How it shows.** A file got new bytes under its old size and modification time. One share removed a hard link of its copy. The share that had the file then took it for copied, and succeeded.

**Cause.** Such a file is compared only if the original's change time is later than the copy's. Anything that changes the copy's inode wipes out that sign.

**What might fix it.** Neither was built.

| Option | The difficulty |
| --- | --- |
| Store the original's inode number and change time with the copy | It takes a new field in every imported inode. An export would have to add an extended attribute that the original lacks. |
| Compare every file | That is `--verify`. Each repeat would read both trees whole. |

**Test.** `transfer.TestATouchedCopyDoesNotHideNewBytes` is expected to fail. It leaves the race out, by touching the copy itself.
