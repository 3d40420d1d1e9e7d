# H8: Ganesha refuses a read lock on a file that cannot be written

**Found by** a tester, a model, on real processes.

**How it showed.** A shared lock failed on an immutable file, on a snapshot's file and on a running program.

**Cause.** Ganesha opens the file with `O_RDWR` for any lock, and tries again with less only after EACCES. By its source, 15.13 also does so after EROFS.

**Fix.** The mount gives Ganesha EACCES for such an open, in place of EPERM, EROFS and ETXTBSY.

**Cost.** An NFS client that opens such a file for reading and writing gets the less telling error.

**Test.** `packaging.TestGaneshaLocksFilesThatCannotBeWritten`.
