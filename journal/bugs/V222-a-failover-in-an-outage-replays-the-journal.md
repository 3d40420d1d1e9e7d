# V222: a failover in an outage replayed all that was logged since it began

**Fixed.** Found by a tester of the core, a model.

**How it showed.** After 2.3 million changes to 200 files of one shard during an outage of the bucket, a crash stalled calls for 7.5 and 7.3 s, where about 3 are promised.

**Cause.** Only checkpoints bounded what a takeover replays, and they need the bucket. The bound of 32 MiB on a shard's changed metadata does not count a row again each time that it is overwritten.

**Fix.** A record writes whole rows, so one whose rows have all been written again need not be replayed. Once a log has 20,000 records since its checkpoint, its dormant successor reads the committed headers from
its own volume, and notes the last position of each key (`journal/sieve.go`). Its takeover replays only those positions, and what came after. So the changed metadata bounds the replay again.

With 1.7 million changes, the longest call fell from 5.1 to 3.0 s, in one run each, with the journals in memory.

| Other designs | Why they were not built |
| --- | --- |
| The standby applies the records to a store of its own. | It would keep the values too, and the takeover would need a second way to its state. |
| It copies the owner's overlay, as a handoff does. | That sends up to 32 MiB for each shard, again and again. |
| Changes wait after so many records. | Writes are promised to go on until the journals are full. |

**Cost.** In an outage, a standby reads each header of a long log once. The keys take up to an eighth as much memory as the node's overlays may, beside those. Past that it sifts no further, and the takeover replays the rest.
A log whose records overwrite nothing gains nothing. Nor does a takeover by another node, once the bucket is back and before a checkpoint.

**Tests.** `journal.TestASuccessorReplaysLittleOfALongLogAndGetsTheSameState`. The simulator's seeds with small limits sift after four records, which `TestSeedsReachEveryLimit` checks.
