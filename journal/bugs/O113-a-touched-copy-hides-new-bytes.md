# O113: a repeat without `--verify` missed new bytes if the copy had changed since

**Found by** a tester of imports, a model.

**How it showed.** A file got new bytes under its old size and modification time. One share removed a hard link of its copy. The share that had the file then took it for copied, and succeeded.
So did a repeat after two folders of similar files had changed places. Exports had both faults.

**Cause.** Such a file was compared only if the original's change time was later than the copy's. Anything that changed the copy's inode wiped out that sign. The rule also compared two machines' clocks.

**Fix.** Each copy has a fingerprint of its original's inode number and change time, and its bytes are compared unless that still matches. An import stores 64 bits in the inode, and any write to the copy clears them.
An export has no such field, and puts 30 bits in the nanoseconds of the copy's access time. So it misses such a rewrite once in a billion times.

| Option for an export | Why not |
| --- | --- |
| An extended attribute | The copy would differ from its original, also by `rsync -X`. |
| The copy's birth time in place of its change time | It misses swapped folders and an older snapshot, still compares clocks, and NFS 3 has none. |
| A record outside the tree | Shares on other machines would lack it, and it would need pruning. |
| Compare every file | That is `--verify`. Each repeat would read both trees whole. |

Only the access time was built. At first it [said nothing of the copy](I23-the-mark-vouches-for-a-rewritten-copy.md).

**Tests.** `transfer.TestATouchedCopyDoesNotHideNewBytes` and `TestSwappedFoldersOfSimilarFilesAreNoticed`. `TestARepeatComparesAFileOnceForEachChange` shows that an unchanged file is not read.

**Cost.** An imported inode is 9 bytes longer, and any other 1 byte. A copy without a fingerprint is compared once. That is one which another tool has made, or an exported one whose access time a reader has moved.
A source whose inode numbers change between mounts is compared each time.
