# `RWF_APPEND` and `RWF_NOAPPEND` are lost on an unseen call (open)

**Found by** the review of the design, a model.

**How it showed.** Of 400 records that two mounts appended by flag through io_uring, 224 were left.

**Cause.** As in [A1](A1-appends-by-flag-overwrite.md), but a worker of io_uring is in no system call, and a caller outside the mount's PID namespace has no thread id.

**Why it stays.** `fuse_write_flags` in `fs/fuse/file.c` passes on only `O_SYNC` and `O_DSYNC` of a call's flags. The request is thus that of a write at the end that the kernel knows. To append all of those would misplace the parts of a file that several workers write, and to refuse them would fail those workers.

**Test.** `mount.TestAnAppendByFlagThroughIOUringOverwritesNothing`, marked as expected to fail. The way round is `O_APPEND`.
