# Y9: `access` calls an immutable file, or one in a snapshot, writable (open)

**Found by** a reviewer of the documents, a model.

**How it shows.** `test -w` succeeds, and the open then fails with EPERM or EROFS.

**Cause.** With `default_permissions`, the kernel answers `access` from the mode, and a FUSE reply cannot mark an inode as immutable.

**Why it is open.** To hide the write bits would falsify `stat` and every copy, and would not stop root. Without `default_permissions`, the kernel could keep no name. These were reasoned, and not built.

**Test.** `mount.TestAccessCallsNoImmutableFileWritable`, marked as expected to fail.
