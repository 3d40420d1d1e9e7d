# F216: a 32-bit program without large files lists every folder as empty

Found by a tester, a model. **Not fixed,** and no fix was tried.

**How it shows.** `readdir` ends after the dots with EOVERFLOW, which the usual loop takes for the end. `statvfs` fails too.

**Cause.** A listing's offsets are hashes of 62 bits. ext4 gives a 32-bit caller 31.

**What a fix needs.** FUSE does not say whether a caller has 32 bits, so each listing would cost a look in `/proc`, and short offsets would need a table that passes to a successor.
That would help only in a young tree. Inode numbers pass 32 bits once a shard has had a million changes, and `readdir` and `stat` then fail for those.

**Test.** `mount.TestA32BitProgramGetsShortOffsetsInAListing`, which runs on request.
