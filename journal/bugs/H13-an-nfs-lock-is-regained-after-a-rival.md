# H13: an NFS client gets its lock back after a worker has used it

**Found by** a tester, a model, with the client of Linux 6.12.

**How it showed.** While Ganesha restarted, a worker took a client's lock, added one to a counter and unlocked. The client's write then undid that.

**Cause.** Ganesha's locks end with its process, and its grace period binds no worker.

**Fix.** `Graceless = true`, so that nothing can be reclaimed. With Ganesha 4.3 and 15.13 the write now gives EIO, and a descriptor without a lock goes on working.

**Cost.** Every lock is lost at a restart, also one that nobody else wanted.

**Test.** `packaging.TestGaneshaGivesNothingBackAfterARestart`.
