# The commit pipeline

## The problem

Snapshots and quotas must both change the path that a record takes through an owner. In release 0.3.0 that path was part of `shard.owner`, a type with 191 methods in 43 files.
A review found four things that made it unsafe for a newcomer to change.

- **The lock changed hands.** `quiesceAndLock` returned with the shard's lock held, and `unlockAndWait` released its caller's lock on six branches.
- **Arguments travelled in hidden places.** A read left its age in two fields of the owner, for whoever held the lock. Holding the flush lock was a value in the context.
- **A handoff's state was four flags:** `closed`, `stopped`, `paused` and `leaving`.
- **Nothing was asserted,** and nothing could be tested without a whole cluster.

## What was built

Package `shard/commit` owns the store, the summary, the last position, the pending records, the holds and the pause. It sees the journal through `Log` and the owner through `Env`, which have nine methods each.
The owner is left with 138 methods in 35 files. What needs the flush lock is a method of `flusher`, which only `withFlushLock` makes.

A try now ends under the lock with an `outcome`: its error, and the channel that the next wake-up closes. The same function then unlocks, and `waitOut` waits without the lock.
Taking the channel under the try's own hold of the lock was the only reason for which the lock had been passed on.

## Options

Only the chosen design was built. The others were passed over on paper.

| Question | Chosen | Passed over, and why |
| --- | --- | --- |
| A type or a package? | A package, so that the compiler keeps the owner from writing the store or the position. The owner gets a `Store` without `Put`, `Freeze` or `Export`. | A type in `shard` would have changed fewer lines, and enforced nothing. |
| Whose lock? | The owner's, which it lends to the pipeline as one does to a `sync.Cond`. | With two locks, the callbacks of a record would take the owner's inside the pipeline's, and locks, intents and leases must change in step with records. The price is that the accessors say "the caller holds the lock". |
| Who revokes? | The owner, in `Env.Revoke`. The pipeline knows only that a record may have something to wait for. | With `lease.Table` inside, a test of the pipeline would need a network and holders. |
| Who admits? | The pipeline. | Credit and loaded metadata must be given up in a certain order, or a proposal can loop for ever. That logic cannot be split from the loop that retries. |
| Is the pause a phase of the lifecycle? | No. It is a count in the pipeline. | A snapshot will pause a shard that goes on serving, perhaps while a handoff pauses it too. |

The lifecycle has five phases where four seemed enough. A clean stop must still know, after the owner has closed, whether it stopped in good order, since only then does its last checkpoint hold the whole shard. So `retired` is apart from `closed`.

**A wrong guess.** The context value seemed only to exempt a flush's records from admission. It also chose the timeouts for reading a chunk's sources, four calls further down. The compiler found that when the value was deleted, and it is now a field of `fetcher`.

## The assertions

| The pipeline panics if | The test that makes it fire |
| --- | --- |
| the log gives a position that does not follow the last | a log that skips one |
| a record would become visible above the log's committed position | a log whose `Wait` returns at once |
| a record is pending at an export | an export outside `Quiesce` |

They are on in a release. The second relies on the committed position never falling, which holds because a follower's acknowledged position only rises.
The last two stand back when a test leaves out the rule that they repeat. Otherwise the panic would hide whether the history checker can see the damage.

## The model

`model_test.go` runs six writers, seven readers, pauses, checkpoints and exports over a fake log and a real store with 2 KiB of memory. It keeps its own account of what is visible, under the same lock, so each read must match exactly.
Each export must equal a replay of the log. In a typical run of 25 seeds, 1,500 records passed an older one and 650 were early. Reads met cold metadata 900 times, an early record 100 times and an overdue record 50 times.
The test fails if any of those paths is not taken. It notices each of seven rules when that rule is left out. It found no bug in the moved code.

## The cost

The commits before and after the move ran alternately on a busy virtual machine.

| | Before | After |
| --- | --- | --- |
| Processor time for a write of 1 KiB through a simulated cluster, median of 7 runs of 10,000 | 136 µs (118 to 200) | 132 µs (121 to 184) |
| Allocations for that write, in the client and all nodes | 261 | 262 |
| One writer of 64 KiB pieces through a mount (`shoal bench frames-sync`, 3 nodes), median of 4 runs | 23.3 MiB/s (21.1 to 24.8) | 24.1 MiB/s (21.5 to 27.8) |

The differences in time are within the noise.

## For snapshots

`Pause` returns where the log ends, waits for nothing, and holds back every record, including those that settle transactions. Reads go on, though the owner grants no ordinary lease meanwhile.
Nothing can be logged during a pause, so a snapshot's mark will need a way to be the first record after it.

In `namespace`, every write of an inode, an entry, a chunk, a layer or a set of extended attributes goes through `Txn.writeRow`. Their keys have a type that `Txn.put` does not accept.
A check at run time was passed over, because it would stop a node on a path that no test had taken. `writeRow` returns no error yet, and will need to once it reads the row that it replaces.

## Backoff

Sixteen places computed a series of doubling pauses, and `base/retry` now does. A function that runs the whole loop was passed over, because almost every caller has its own rules for which failures count, and several wait on a channel as well.
Each place keeps the pauses that it had. The series that double a timeout or space out hedges are no pauses after a failure, and stay where they were.

## What was run

Seeds 1 to 2,000 passed on commit 337bc8c, and no assertion fired. They ran at the lowest priority under a load of up to 300, where 12 batches of ten used up their five minutes of real time.
Those batches passed at normal priority with the same program, each within those five minutes. The checks that leave a rule out passed too, though for the mount only up to two were run for each rule.

## Details as of 0.6.0

Whoever holds the lock also stages the changes that have queued for it (`combine.go`).
The pipeline stops the node if a position does not follow the last, if a record would be visible before its commit, or if a record is pending when the state is handed off.

`SettleLater` is for records that revoke nothing. The goroutine that learns of a commit publishes them together, and replies.
