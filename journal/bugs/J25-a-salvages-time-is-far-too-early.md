# A salvage's time was far too early if a takeover had just been declared

**Found by** the simulator of disasters, in seed 2100174, about once in ten runs of it.

**How it showed.** An owner was cut off, and the other nodes were destroyed just after they had declared its takeover. The salvage kept every change, but vouched only for those before the shard's last checkpoint. The time was true, and 5.1 s early. In a staged case it was 20 s early.

**Cause.** Such a takeover may have started without a trace, and replaced the records that were not committed. A replica knows only in memory which are, and the survivor had restarted.

**Fix.** The watermarks also say how far a segment is committed, and the salvage now takes their word for the survivor's segment.

**Test.** `fsck.TestTheBoundIsCloseThoughATakeoverHadJustBeenDeclared`, seen to fail without the fix.

**Cost.** None.

**A second case.** The watermarks named only the latest segment. So the time was as early as before if the disaster fell between the new owner's first watermark and the epoch that closes the old segment.
They now keep each segment's last commit until the configuration has closed it. `fsck.TestTheBoundIsCloseThoughATakeoverHadJustBegunToServe` gave a time that was 20 s early without that.

**Seeds that look like it.** About one in 500 with snapshots is like seed 4,000,175. It fails with a time that is 11 s before the oldest lost change that the simulator knows of. The time is true, and is right to within a watermark.
A trace of the shard's records showed why. Just after the first salvage, a client reported its lost writes, and the shard marked that file short. The shard then had no other change for 11 s, and the second disaster lost the mark.
The mark changes an inode, so the time comes before it, but the simulator counts only its own calls. Its limit was left as it is, since an excuse could also hide missing watermarks.
