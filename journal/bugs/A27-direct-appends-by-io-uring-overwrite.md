# `RWF_APPEND` by io_uring on an `O_DIRECT` descriptor overwrote other workers' appends

**Found by** the tester of the clients, a model.

**How it showed.** Of 400 acknowledged appends by two workers, about 190 were lost in every run, though the ring still showed each call.

**Cause.** The mount read the rings only for a worker of io_uring ([A13](A13-unseen-flags.md)). With `O_DIRECT` the kernel makes the write on the program's own thread.

**Fix.** It also reads them for any write through an `O_DIRECT` descriptor that the caller's system call does not explain. Going by `io_uring_enter` was passed over, since a linked write can be made as the thread leaves any call. What an entry must match is unchanged.

**Test.** `mount.TestAnAppendByFlagThroughIOUringOverwritesNothing` now has both kinds of descriptor, and kept 270 of 400 records without the fix. The finder's script passes.

**Cost.** Such a write at or near the end of a file reads the caller's list of mappings, as a worker's does.
