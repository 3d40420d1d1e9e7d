# `RWF_APPEND` and `RWF_NOAPPEND` are lost on an unseen call (open)

**Found by** the review of the design, a model.

**How it showed.** Of 400 records that two mounts appended by flag through io_uring, 224 were left.

**Cause.** As in [A1](A1-appends-by-flag-overwrite.md), but a worker of io_uring is in no system call, and a caller outside the mount's PID namespace has no thread id.

**Why it stays.** `fuse_write_flags` in `fs/fuse/file.c` passes on only `O_SYNC` and `O_DSYNC` of a call's flags. The request is thus that of a write at the end that the kernel knows. To append all of those would misplace the parts of a file that several workers write, and to refuse them would fail those workers.

**What is refused now.** An append's offset is the kernel's size. So a request through an `O_APPEND` descriptor whose offset lies below every size that the kernel can have had must come from `RWF_NOAPPEND`. It fails with EOPNOTSUPP, as on a kernel that lacks the flag. The mount could write it in place, but if its record of sizes were ever wrong that would destroy other workers' records, where an error costs little. An offset within what other mounts have added since this one's last change, or past the end, still appends.

**A second design for `RWF_APPEND`**, by reasoning. Refuse an unseen write at the kernel's end only if another mount has written those very bytes in the same instant. But two containers that rewrite one stamp or cache file do just that, at offset 0, and would get errors that no local disk gives. Nor can the kernel be made to choose the offset again: FUSE takes no error that restarts a call, and it turns a short asynchronous write into EIO (`fuse_get_res_by_io`). The flag is in io_uring's ring for a while, but the program may reuse the entry as soon as it is submitted.

**Test.** `mount.TestAnUnseenWriteThatDeclinesToAppendIsRefused`. `mount.TestAnAppendByFlagThroughIOUringOverwritesNothing` is marked as expected to fail. The way round is `O_APPEND`.
