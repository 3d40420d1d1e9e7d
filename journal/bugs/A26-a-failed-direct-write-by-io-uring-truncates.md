# A failed `O_DIRECT` write by io_uring cut off another worker's appends

**Found by** the tester of the clients, a model.

**How it showed.** One worker appended while another's 100 writes by io_uring failed with EFAULT or EFBIG. Over 80 acknowledged records were gone, with no fault.

**Cause.** [A5](A5-failed-write-truncates.md)'s fix took every write by io_uring for a worker's, whose call cannot be seen. With `O_DIRECT` the kernel makes it on the program's own thread. That was seen in `io_uring_enter`, which is not `io_submit`, so the kernel's truncation passed for the program's.

**Fix.** A truncation through a handle is left out if the caller is in `io_uring_enter`, since io_uring leaves real ones to its workers. A linked write can also be made as the thread leaves any other call. So one to a size above zero is left out too if a 64-bit caller is in no call that truncates (`CannotTruncateTo` in `frontend/mount/thread/call.go`).

**What failed first.** That rule spared every truncation to zero, and every one beside an `ftruncate`. A tester of the fixes, a model, lost a new log's appends that way. Zero is now spared only in a call that takes a path, and an `ftruncate` must have the same length. `thread.TestOnlyATruncationOrAnOpenSetsASize` has the rule.
Another tester, a model, found that a 64-bit program's `ftruncate` through `int 0x80` then did nothing, since its number read as `fchown`. Truncations under the numbers of 32-bit truncations and opens are now carried out.

**What remains,** as part of A5: such a linked write by a 32-bit program, or as the thread leaves an `ftruncate` of another file to the same length, or `fchown` or `listxattr`, or while the file is empty a call with a path, `fstat`, `lseek` or `preadv`. One case of that tester's script shows it. To go by the call's descriptor was passed over: another thread may have closed it, and a real truncation would then vanish.

**Test.** `mount.TestAFailedDirectWriteCutsNothingOff` lost 64 of 371 appends without the fix. The finder's script passes. `TestAFailedLinkedWriteCutsNothingOffAsItsThreadLeavesAnyCall` shows what remains, and is expected to fail.

**Cost.** None.
