# A crash behind a lagging replica stalled small writes for 20 s

**Found by** the tester of the core, a model.

**How it showed.** One zone's disk took 0.3 s a sync, and was far behind after a burst. Another node crashed, and writes of 3 bytes waited 20 s on shards whose owner was well.

**Cause.** A replica takes no record after a gap, so nothing committed until the laggard had fetched its backlog. The planner asked for a new segment by a handoff, which waits for that same commit.

**Fix.** A log is stalled once a commit has waited four heartbeats with one replica up to date and another behind. Its owner reports that, and the planner declares a takeover, which copies only the tail.

**Test.** `simulation.TestACrashDoesNotWaitForALaggingReplica`, where a create took 30 s. `journal.TestALogThatWaitsForALaggardIsStalled` and `planner.TestAStalledShardIsTakenOver`.

**Cost.** Those shards wait out a lease, as after their owner's death. One field more in a report.

**What failed, or was passed over.** A shorter patience for each handoff did not help, since handoffs queue. At first the owner ended its own log. The tester of the core showed that a blip of the network during an outage of the bucket then ended shards which nobody could take over. Leaving the step to the planner makes it wait for the bucket by construction.
