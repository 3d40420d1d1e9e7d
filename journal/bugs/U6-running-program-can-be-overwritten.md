# A program that runs on another worker can be overwritten (open)

**Found by** the tester of real programs, a model.

**How it showed.** The linker mold overwrites its output unless that fails with ETXTBSY. The program crashed on the worker where it ran.

**Cause.** The count that refuses writers is in one kernel's inode (`deny_write_access` in `fs/exec.c`).

**Why it stays.** The kernel does not force this one, and no fix was built. The owner would have to know who runs a file. As a lock in the log, that is a commit at each start and each end of a program on every worker, against a limit of 4,096 locks, and a dead worker would refuse the writer for 10 s. A read lease cannot carry it, since a change is logged before holders are asked, and a takeover forgets them. Keeping the old bytes for the running program would need a second inode with the same number, and the chunks of a version that is gone.

**Test.** `mount.TestAProgramThatRunsOnAnotherMountCannotBeOverwritten`, marked as expected to fail. The way round is to publish programs by rename.
