# A reader broke a lock in a short cut

**Found by** the tester of the mount, who tried to break the fixes of M5 and A4, a model.

**How it showed.** A job held `flock` on a file that it never mapped. After an earlier failover, a cut of 6 s and a `cat` elsewhere, its writes gave EIO. No release had this.

**Cause.** To lower the size after the failover, the mount took the write lease, since the file was open `O_RDWR`. Closing that lease then broke the locks.

**Fix.** A file that has never had pages is lowered without a lease, and closing a lease breaks no lock.

**Test.** `simulation.TestLostStoresSpoilLocksAndBreakNone`.

**Cost.** None.
