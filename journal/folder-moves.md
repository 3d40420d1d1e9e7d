# Moving folders without making a loop

## The problem
Two renames can each be legal alone and make a loop together: `a` into `b`, and `b` into `a`. The first design had one
count of moves on shard 0. A rename read it, walked from its target to the root, and committed only if it could raise the
count from the value that it had read. That had two faults, both found from outside.

- **It was wrong.** The count is bookkeeping, so it was told before its record had committed. If that record was then lost
  in a takeover, a crossing rename could bring the count back to the told value, and both renames passed
  (`shard.ACountOfMovesThatIsLostMakesNoLoop`).
- **It collapsed.** Each move failed all others in flight. With 1,000 tasks that each publish their own folder, the
  longest rename took 32 to 67 s. We had guessed that folders seldom move. On a farm every publish moves one.

## Options
Only the last was built.

| option | verdict |
| --- | --- |
| Tell the count only once it has committed. | Mends the loop, and leaves the collapse. |
| A lock on shard 0, taken in turn, as Linux and CephFS do. | No retries, but one move in the cluster for every three commits: about 100 a second across zones. It needs a lease of its own. |
| Pin every ancestor of the target, up to the root. | Right, and moves share pins. But each move would log two records on the shard of every top folder, and a show could not be moved while anything moved inside it. |
| **Pin the ancestors of both places, up to where they meet.** | Chosen. |

## Why the meeting point is enough
Let D move from S to T, and let C be an ancestor of both. C is above D, and the tree has no loop, so C is not below D. If D is not on the
way from T to C, then T is outside D. That rests only on the parents from T to C and from S to C, so those are pinned: each
is a step that confirms a parent, and its intent then keeps that folder from moving. When the target's climb reaches the
root first, the source needs no pins. This is two-phase locking with shared locks, and it never waits with a lock in hand,
so it cannot deadlock. Intents are already in the log and already outlive a crash, so nothing new has to be recovered.

A move between sibling folders asks no question and involves no shard that the rename did not have anyway.
A refusal rests on parents too, and confirms the same pins. A loop left by the first design now gives ELOOP, where it was
retried for ever.

| tasks, one move each, six nodes on one busy 32-core machine | longest rename before | after |
| --- | --- | --- |
| 1,000, each in its own folders | 32 to 67 s | 0.11 s |
| 4,000, each in its own folders | not run | 0.64 s |
| 1,000, all into one folder | not run | 0.22 s; files take 0.11 |
| 4,000, all into one folder | not run | 1.05 s; files take 0.62 |

`namespace.InterleavedMovesMakeNoLoop` runs four random moves and exchanges at a time, phase by phase. Without the pins it makes loops.

## Losers
A move across shards does not queue for a pinned folder; it tries again. So that it cannot lose for ever, it keeps new holds off
[the folder](bugs/N9-busy-folder-cannot-be-renamed.md), and younger changes off [its names](bugs/N23-contested-renames-starve.md).

## Details as of 0.6.0

Every change of names is planned as steps, each on one inode. If they are all on one shard they become one record.
Otherwise the shard that took the request coordinates two phases. Each participant logs an intent, which holds back
reads of what it will change, finishes its revocations and votes. The coordinator logs its own steps, the answer and the
decision in one record. A transaction that is not running and has no decision has aborted, so any later owner can finish
it. A directory that changes parent also pins the ancestors of both places, up to where they meet, so two moves cannot
make a loop, and unrelated ones never conflict. A change that loses a race tries again, and reserves its names, so the oldest goes first (`server/shard/seniority.go`).
