# A failover killed jobs that only appended to a log

**Found by** the tester of the mount, who tried to break the fix of M8, a model.

**How it showed.** Jobs with `ulimit -f` died of SIGXFSZ on a log of 15 bytes, and others got offsets of 64 TiB. No release had this.

**Cause.** The fix raised the size of every open file during a lapse, and the kernel checks an append against that before it asks.

**Fix.** A file that is only appended to keeps its size. One that is also read gets 16 MiB of headroom, so an append that begins just then still has a wrong offset.

**What failed first.** By reasoning: holding the inode's lock through the lapse would make appends wait for the true size, but nobody could kill them.

**Test.** `mount.TestALapseHidesNoAppendAndLeavesNoWrongSize`.

**Cost.** None.
