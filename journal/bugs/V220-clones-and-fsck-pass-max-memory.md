# V220: clones and `fsck` took a node past `--max-memory`

Found on real processes by a tester of large trees, a model.

## How it showed

Eight clones of 256,000 files each took a node of 528 MiB to 687 and 948. Eight of 75,000 folders took it to 694, and rising. `fsck` took it to 794 for a shard of 12 million files.

## Cause

A job's listings, a clone's ledger and an audit's tables had no share of the limit, and grew with the tree. So did the count of what snapshots hold. The 2 million files that a node may watch took 200 MB on a node of any size, and in a third of starts its ballast took 64 MiB.

## Fix

Each now has a share. An audit takes a large shard in spans of inodes, a job lists as many folders at once as its share holds, and large clones take turns. [The memory of audits and jobs](../memory-of-walks.md) has the design and the figures.

## Cost

- `fsck` reads a large shard's names once for each span.
- A node of under 8 GiB lists fewer folders at once for a job, down to 18.
- A live clone, a report of `fsck` or a watcher that passes [its limit](../../docs/reference/sizing.md#memory) is refused. A clone learns that only when it has come so far, and then removes its copy.

## Tests

`namespace.TestAnAuditKeepsNoMoreThanItsMemoryOfALargeShard`, and those in `trees/memory_test.go` and `fsck/memory_test.go`. `watch.TestANodeRefusesTheWatchedFilesForWhichItHasNoMemory` and `cli.TestTheBallastTakesNoMemoryInAHeapThatHasBeenUsed`.
Every audit in the tests of `namespace`, the model of snapshots among them, now runs both whole and in tiny spans, and must give the same report.
