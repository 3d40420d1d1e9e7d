# The kernel kept the size from before another worker's truncation

**Found by** the tester of the mount, a model.

**How it showed.** `SEEK_END` gave the old size after 1 truncation in 600. A job with `ulimit -f` died of SIGXFSZ on a log that another worker kept emptying.

**Cause.** A size that is too large was thought harmless until somebody asked, but `generic_write_checks` does not ask. And a seek was answered although the kernel had refused the round that was to set the size.

**Fix.** A revocation lowers the size before it is confirmed, and a seek from the end repeats until a round has succeeded. Lowering a file that has pages needs a lease on them, whose holder may be waiting for this revocation. So the revocation waits for 250 ms at most, or 10 ms beside a write lease, and the watch finishes the job.

**Test.** `mount.TestEveryOpenFileKeepsItsSize`. The race of the seek showed 3 stale ends in 627 truncations before, and 0 in 4,048 after.

**Cost.** A truncation waits for a call on each mount that has the file open. Not measured.
