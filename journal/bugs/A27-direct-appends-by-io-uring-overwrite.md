# `RWF_APPEND` by io_uring on an `O_DIRECT` descriptor overwrote other workers' appends

**Found by** the tester of the clients, a model.

**How it showed.** Of 400 acknowledged appends by two workers, about 190 were lost in every run, though the ring still showed each call.

**Cause.** The mount read the rings only for a worker of io_uring ([A13](A13-unseen-flags.md)). With `O_DIRECT` the kernel makes the write on the program's own thread.

**Fix.** It also reads them for any write through an `O_DIRECT` descriptor that the caller's system call does not explain. Going by `io_uring_enter` was passed over, since a linked write can be made as the thread leaves any call. What an entry must match is unchanged.

**What failed first.** A linked append that was made as the thread left a `write` to another file passed for that call. A tester of the fixes, a model, lost 140 of 300 that way. The pieces of a long `O_APPEND` write landed out of order for the same reason. A call now counts for an `O_DIRECT` write only if it names this file or has these bytes. If it does, a linked write still passes for it, which is part of A13.

Reading any thread's rings also let a finished append's entry match an AIO write from the same buffer ([A29](A29-a-write-matches-a-finished-append.md)). No signal ends the wait for a real append, so the rings of a thread that sleeps lightly are left alone. Only that tester's script checks this.

**Test.** `mount.TestAnAppendByFlagThroughIOUringOverwritesNothing` now has both kinds of descriptor and a linked append, and kept 270 of 400 records without the fix. The finder's script passes. `TestALinkedAppendOverwritesNothingWhileItsThreadWritesThatFile` shows what remains, and is expected to fail.

**Cost.** Such a write at or near the end of a file reads the caller's list of mappings, as a worker's does.
