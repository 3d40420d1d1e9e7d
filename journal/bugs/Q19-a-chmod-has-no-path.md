# Q19: the audit log can lack the path of a hard-linked file

**Open** only for links from before level 5, and for a file that has had over 64 names. Nothing in such an inode says where its other names are.

**Found by** a tester, a model, in a record of real processes.

**How it shows.** A file's second name was moved to another folder and removed. A search of the first folder then missed a `chmod` of the file, though it warned of an event without a path.

**Cause.** An inode remembers one folder, and the rename of any of its names sets that.

**Fix.** A file lists the folder of each of its names. The first idea was to leave the folder alone unless the name had come from it, but both of the tester's names had.

**Cost.** From the code: up to 9 bytes in the inode for each further name.

**Tests.** `auditsearch.TestAChmodHasItsPathOnceASecondNameHasGone`. `TestAChmodOfALinkFromBeforeTheUpgradeHasItsPath` is marked.
