# A crash behind a lagging replica stalled small writes for 20 s

**Found by** the tester of the core, a model.

**How it showed.** One zone's disk took 0.3 s a sync, and was far behind after a burst. Another node crashed, and writes of 3 bytes waited 20 s on shards whose owner was well.

**Cause.** A replica takes no record after a gap, so nothing committed until the laggard had fetched its backlog. The planner asked for a new segment by a handoff, which waits for that same commit.

**Fix.** A log is stalled once a commit has waited four heartbeats with one replica up to date and another behind. Its owner reports that, and the planner declares a takeover, which copies only the tail.

**Test.** `simulation.TestACrashDoesNotWaitForALaggingReplica`, where a create took 30 s. `journal.TestALogThatWaitsForALaggardIsStalled` and `planner.TestAStalledShardIsTakenOver`.

**Cost.** Those shards wait out a lease, as after their owner's death. One field more in a report.

**What failed, or was passed over.** A shorter patience for each handoff did not help, since handoffs queue. At first the owner ended its own log. The tester of the core showed that a blip of the network during an outage of the bucket then ended shards which nobody could take over. Leaving the step to the planner makes it wait for the bucket by construction.

**A second cause.** The test still failed in 11 of 96 runs, at 10.9 s against its bound of 10 s. A trace of the slow disk's writes showed why. The laggard went on fetching the backlog of the sealed segment, 4 MiB at a time. In the test that fills a journal file, so each stretch cost two writes, with the next file's label. The start record and the create each queued behind one. The failed handoff's segment and a second lease were suspected, and were not the cause.

A sealed replica now stops fetching until its segment is closed, and then goes on as a repair, 1 MiB at a time. One that can become whole fetches on, since a takeover may need its word. In 200 runs the create took 7.1 to 9.2 s. The cost is that the laggard's copy of the backlog is complete later, by as long as the takeover lasts.

**A third cause.** On a real cluster with 1,024 shards, 0.3 s a sync and a backlog of 800 MB, all 50 small writes still waited 19 to 29 s. The first suspect was the planner's part, wrongly: its log showed every takeover declared within 3.6 s of the crash.
Eight segments fetch at once, and the rest wait for a turn. Whether a segment was sealed was checked before that wait, and not after. So each of the 42 that waited still fetched 4 MiB, and the disk stayed busy for 15 s. The test had one shard, which never waits.

Two things made that worse. The eight turns kept 32 MiB in the disk's queue, so each sync took 2 to 4 s. And a seal was given up after 2 s and asked again, though the next request had to wait for a sync just as long. On a disk that stayed that busy, no takeover ever finished.

Now the check is repeated once the turn has come, the turns share 8 MiB, and a seal is asked again after 2 s without giving up on the earlier answer. `journal.TestTakeoversDoNotWaitForALaggardsBacklogOnManyShards` went from 28 s to 4.4 s, and `TestATakeoverHearsAReplicaWhoseEverySyncIsSlow` from never finishing. The real case's longest write is now about 8 s on a busy machine.
When many segments lag, each fetches less at a time. What that costs their catching up was not measured.
