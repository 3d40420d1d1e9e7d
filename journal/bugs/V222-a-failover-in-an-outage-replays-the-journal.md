# V222: a failover in an outage replays all that was logged since it began

**Open.** Found by a tester of the core, a model. No fix has been tried, and it has no marked test yet.

**How it shows.** After 2.3 million changes to one shard during an outage of the bucket, a crash stalled calls for 7.5 and 7.3 s, where about 3 are promised.

**Cause.** By reading, the cap on replayed records works only through checkpoints, which need the bucket.

**A fix to try.** A standby that has its owner's consent replays records as they are committed.
