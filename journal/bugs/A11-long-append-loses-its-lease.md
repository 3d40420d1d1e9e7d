# A long append lost its write lease to a reader

**Found by** the tester of the mount, who tried to break the fix of A8, a model.

**How it showed.** A job appended 200 MiB under a lock, to slow journals. Another worker read one byte, and 7 s later the append was cut short and the lock was gone. No release had this.

**Cause.** The call held the write lease, and only write-backs counted as progress after a recall. So a sound mount stopped renewing.

**Fix.** The pieces count as progress. An append that has written 1 MiB and kept another waiting for 3 s gives the lease up between two pieces, and takes it again.

**Test.** `mount.TestALongAppendLetsAReaderIn`.

**Cost.** Another mount's append can then come between its pieces.
