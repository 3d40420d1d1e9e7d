# A salvage's time was far too early if a takeover had just been declared

**Found by** the simulator of disasters, in seed 2100174, about once in ten runs of it.

**How it showed.** An owner was cut off, and the other nodes were destroyed just after they had declared its takeover. The salvage kept every change, but vouched only for those before the shard's last checkpoint. The time was true, and 5.1 s early. In a staged case it was 20 s early.

**Cause.** Such a takeover may have started without a trace, and replaced the records that were not committed. A replica knows only in memory which are, and the survivor had restarted.

**Fix.** The watermarks also say how far a segment is committed, and the salvage now takes their word for the survivor's segment.

**Test.** `fsck.TestTheBoundIsCloseThoughATakeoverHadJustBeenDeclared`, seen to fail without the fix.

**Cost.** None.

**Still open.** The watermarks name only the latest segment. So the time is as early as before if the disaster falls between the new owner's first watermark and the epoch that closes the old segment. Both follow from the same report, so that is a moment, unless the bucket refuses the epoch.
The time is still true. A fix would keep the segment before in the watermarks too, which changes a stored format, and was not built. `fsck.TestTheBoundIsCloseThoughATakeoverHadJustBegunToServe` is expected to fail, and gives a time that is 20 s early.
