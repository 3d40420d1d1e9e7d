# A closed file's lock counted as held if its mount took a second to catch up

**Found by** a developer of the mount's data, a model, as a flaky test on crowded processors.

**How it showed.** `mount.TestCloseFreesALockThoughTheKernelStillReadsAhead` got EAGAIN after a `close`, in one run of four on overloaded cores. Read-ahead from a slow bucket would do the same on a quiet machine, and HDF5 fails a job for that.

**Cause.** The kernel tells of a close only once the file's read-ahead has ended. The owner waited a second for the holder to catch up, and then answered as if it had. We had listed that as an exception, and called it the safe answer.

**Fix.** The owner waits for as long as the holder renews its locks. The mount's own limit of 2 s is gone.

**Test.** `fsclient.TestNobodyIsRefusedForTheLockOfAClosedFile` now also has a holder that takes 20 s, which failed before. `TestAHolderThatIsCutOffDelaysARefusalByALeaseAtMost` bounds the other side.

**Cost.** A call that does not wait for a lock can still wait for its holder's read-ahead, and so for the bucket. If the holder is silent, the refusal takes up to 3 s where it took 1.
