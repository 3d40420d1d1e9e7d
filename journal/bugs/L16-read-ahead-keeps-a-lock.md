# A job's `flock` outlived the job while the kernel read ahead for it

**Found by** the tester of the clients, a model.

**How it showed.** A job locked a cold file, mapped it and exited. The next job's `flock -n` was refused for 40 to 230 ms, 8 times of 8.

**Cause.** Read-ahead holds a reference to the open file, so the kernel sends RELEASE only after the last reply to it. Before a refusal the mount looked only for a RELEASE that was already queued.

**Fix.** It first waits for the reads into the page cache that are under way through handles which may hold locks, and then looks.

**Test.** `mount.TestCloseFreesALockThoughTheKernelStillReadsAhead`, seen to fail without the fix.

**Cost.** A refusal can wait for one such read. The owner waits at most 1 s for the mount, as before, and then takes the lock for held. Reads of a process that has ended are given up well within that.

**Passed over.** Failing those reads would be quicker, but the mount cannot tell read-ahead from a fault, which would get SIGBUS.
