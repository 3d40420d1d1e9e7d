# A record whose header was damaged in every copy left its shard with no way out

**Found by** the simulator, in seed 1000010, soon after it began to damage two zones' disks.

**How it showed.** Every takeover of the shard failed in its replay, for ever. `shoal salvage` did not take the shard, since no volume was lost and the log's end was known.

**Cause.** Only the weighing of the seals could call a segment spoilt, and that looks at the end of the log. A lost payload gives EIO, but nothing can be replayed past a lost header.

**Fix.** A takeover that finds every copy of a record damaged, as it replays or copies the tail, reports its own segment as spoilt. The shard is then stranded, and a salvage keeps what came before that record. If a later takeover succeeds after all, it closes that segment, and the mark stops counting.

**Test.** `journal.TestAHeaderThatIsDamagedInEveryCopyStrandsTheShard`. With real processes, and a name changed in all three journals, the salvage kept the earlier file and `fsck` passed.

**What the first fix missed.** The tester of the servers' fixes, a model, deleted the oldest journal file in two zones while the third had been down. No copy of the closed segment was then damaged: each was absent, and the replay asked for ever, with no word in `shoal status`.
After 10 s a replay now asks every volume once more. If all say that they lack the record, the segment is spoilt. If one is away, `status` says what the shard waits for. `journal.TestAClosedSegmentThatEveryCopyLacksStrandsTheShard` has both cases.

**Cost.** None.
