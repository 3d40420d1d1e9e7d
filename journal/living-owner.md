# An owner that outlives both of its other replicas

## The problem

A tester, a model, took away two nodes in each of two zones, of nine in all. Every zone still had a node, and 55% of the files waited. For part of those the owner lived in the third zone and had every record.
It could not hand its shard on, since a handoff first commits what is in flight. Nor could anybody take the shard over, since a seal needs two replicas of three.

## Options

| Option | Outcome |
| --- | --- |
| A handoff that closes the segment at its committed position, and carries the rest over | It needs a second way to copy a tail, and if it fails half way no takeover can seal the old segment. It would keep the clients' leases, but those have run out by then. Reasoned |
| The owner's replica vouches alone, in an ordinary takeover | Kept. It needs no new message or format, since a replica could already [say that it is whole](restarted-replicas.md), and a taker of 0.3.0 understands that |

Every record comes from the owner. So when its log ends, it gives its own replica whatever that still lacks, and tells it the last position and mark that it issued. The replica vouches alone once its disk has those.
A seal at the owner's node first ends the log, or the other two replicas could still commit behind its back. An owner that never began its segment vouches for that, and then never begins it.

The planner counts on this only if the owner's release can do it, and the owner's replica is not behind. The lighter side of a cut does not count on it, until the bucket shows the other side to be dead.
Otherwise it would move the shard onto its own replicas, where the side that goes on planning could not reach it.

## What went wrong at first

The replica promised a whole lease from the end of the log, and a write waited 4.7 s. But a promise to oneself gives no lease, and the owner knows exactly when its last one ran out. With that time the write waits 3.0 s, as after a single crash.
`simulation.TestTwoSoundZonesYieldToNoDeadOne` showed it, by killing the owner during the needless wait.

## Evidence

On real processes the tester's case now leaves 22% of the files waiting. Those are on the 228 shards whose owner died together with another of their replicas. Each of the three rules has a schedule in `journal.TestAnOwnersWordNeedsItsRules` that fails without it.

## What stays

- A shard whose owner and one other replica are gone still waits. A record may be on just those two.
- Until the closed segment is flushed or copied, which takes seconds, the owner's disk has the only copy that answers.
- If both volumes are declared lost before the takeover, the shard waits for a salvage, which keeps every record. The owner could go on by itself, but `status` has asked for a salvage by then, and the two would race.
