# V3: an outage that began in a resize left the moved shards without failover

Found on real processes by a tester, a model.

## How it showed

The bucket went down while handoffs were under way, and a node was killed 10 s later. The shards that it had last received waited for the bucket.

## Cause

A segment got its [dormant successor](../dormant-successors.md) in the epoch that recorded its start. A handoff ends without the bucket, so that epoch never came.

## Fix

A handoff now gets its successor in the configuration that declares it, so a shard may have two dormant segments for a while. The rules of consent are unchanged, and hold for each.
The kill then cost 2.8 s. The fix needs level 5.

The successor needs an epoch between the handoff's and that of any later segment.

| Option | Verdict |
| --- | --- |
| The handoff waits for a second configuration | Not built. It would double the PUTs and the time of each round of a resize. |
| The successor takes the next epoch ahead of time | Not built. No takeover or salvage could use that epoch, and a segment would serve in an epoch that no node has seen. |
| **One configuration stands for two epochs** | Chosen. It is the first option with nobody seeing the step between, and every reader already passes over epochs. |

A takeover still gets its successor only once it is recorded. To fail in between would be a second failure, and its segment before could often not be sealed anyway.

## Cost

Epochs rise by two in each round of handoffs, with no more PUTs. Two replicas keep one more empty segment in memory until the handoff is recorded.

## Tests

`simulation.TestAShardThatMovesAsAnOutageBeginsStillFailsOver`, `journal.TestAHandoffsSuccessorGoesOnAndIsListedInItsPlace`, and `journal.TestAHandoffsSuccessorNeedsTheSameRules`, which loses a write without either rule.
The exhaustive model is of one segment, and was not extended. A quarter of the seeds now draw the faults of V1 to V4.
