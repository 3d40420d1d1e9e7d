# Q19: the audit log can lack the path of a hard-linked file

**Open.**

**Found by** a tester, a model, in a record of real processes.

**How it shows.** A file's second name was moved to another folder and removed. A search of the first folder then missed a `chmod` of the file, though it warned of an event without a path.

**Cause.** An inode remembers one folder, and the rename of any of its names sets that.

**Fix.** None has been tried. A rename could leave that folder alone unless the name has come from it.

**Test.** `auditsearch.TestAChmodHasItsPathOnceASecondNameHasGone`, which is marked.
