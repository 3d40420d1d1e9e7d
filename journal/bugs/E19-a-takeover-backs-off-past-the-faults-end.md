# A shard stayed unserved long after the bucket was mended

**Found by** a developer, a model, from a lead of a review.

**How it showed.** A shard's catalog was away for 100 s while the nodes started. After it was put back, the shard waited 37 s more. After a longer fault it could wait 512 s. Refused keys and false 404s lead to the same place.

**Cause.** An owner that could not open the checkpoint gave the segment up. Each takeover leaves a segment behind, so the planner doubles its pause between them, and nothing tried in between.

**Fix.** The owner keeps the log, and repeats the read every second. It still reports the segment as failed, so other nodes get their tries as before.

**Test.** `shard.TestAShardServesSoonAfterItsCatalogIsBack`, seen to fail without the fix.

**Cost.** One read a second for each such shard. The next takeover waits out that owner's lease, up to 3 s.

**Passed over.** A lower cap on the pause: the configuration would grow without bound while an object is lost for good.
A takeover's other steps need no such fix. They wait for disks and nodes, or report a loss that needs a salvage.
