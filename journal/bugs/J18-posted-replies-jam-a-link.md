# Replies that were only posted could jam a link, under the simulator's small limits

**Found by** the simulator, in seed 1100771.

**How it showed.** With no fault in force, sound nodes went down in turn for two minutes, with "no answer for 3s" between them.

**Cause.** A connection's reader leaves replies of under 16 KiB queued until it has nothing more to read. It also waits before the next request while the queue is over its limit. Since heartbeats carry 10 KiB, one reply could pass the smallest limit, 8 KiB, and the reader then waited for itself. The usual limit is 8 MiB, so no real cluster could meet this.

**Fix.** Whoever waits for room first sends what is queued. Raising the smallest limit would have left the two sizes tied together unseen.

**Test.** `wire.TestPostedRepliesThatFillTheBacklogAreSent`. The seed itself failed once in nine runs, so the cause was found by reading.

**Cost.** None.
