# F216: a 32-bit program without large files listed every folder as empty

Found by a tester, a model. **Fixed, except where inode numbers pass 32 bits.**

**How it showed.** `readdir` ended after the dots with EOVERFLOW, which the usual loop takes for the end.

**Cause.** A listing's offsets are hashes of 62 bits. ext4 gives a 32-bit caller 31.

**Fix.** The open of a folder looks at its caller in `/proc`, and marks a 32-bit program's handle. Such a handle gets the hashes' upper 31 bits. We had thought that this needed a table that passes to a successor, but names are listed in the order of their hashes, so a short offset stands for a range of them.
Names that share a short offset begin a reply, so that one call takes them all. A `seekdir` among them repeats one, and never skips one.

**Wrong guess.** `O_LARGEFILE` does not tell, since the C library's `opendir` always sets it.

**Cost.** One read in `/proc` for each open of a folder: 2.8 µs from the kept descriptor of the thread's call, and 5 µs more for its `auxv` if it is not yet asleep. A listing of ten names took 74 µs at best on that busy machine, and the difference was lost in its noise.

**What is left.** Inode numbers pass 32 bits in snapshots, after a salvage, and once a shard has had a million changes. `readdir` and `stat` fail for those, as on a large XFS. To fold the numbers in listings would make them differ from `stat`'s for every 32-bit program with large files, which the mount cannot tell from the others. That was not built. `statvfs` fails too, with its error. A caller that the mount cannot see gets long offsets.

**Tests.** `mount.TestA32BitProgramGetsShortOffsetsInAListing`, which failed before, and now also has two names of one short offset. `TestA32BitProgramGetsShortInodeNumbersInAListing` fails, and runs on request.

A tester, a model, found that a listing repeated its names if the mount went back to 0.6.0 meanwhile. Short offsets now wait for level 7, from which there is no going back. `TestA32BitProgramGetsNoShortOffsetsBeforeTheUpgradeIsFinalized` shows that.
