# Replaying a seed

## The problem

A seed decides the load and the faults, but Go decides the order of goroutines. Under `go test`, four seeds gave 24 different traces in 24 runs, even on one processor. A failure that needs one interleaving could not be looked at twice.

A script already built the simulator with a patched runtime, in which maps, `select` and timers drew from a fixed stream. On a busy machine it still diverged, and it served only one test.

## Seeing a divergence

A log shows a divergence late, and most tests have none. The patched runtime therefore hashes each switch to a goroutine: where that goroutine began, the virtual time, and the state of the random stream. It prints this **fingerprint** when the bubble ends. A seed also prints a digest of its trace.

## What was tried

The machine had 32 cores and a load of 100 to 300. Each row adds to the one above. It counts the runs whose fingerprint differs from the commonest of their seed.

| Change | Runs that diverged |
| --- | --- |
| The earlier patches, with 12 seeds run 5 times each | 9 of 60 |
| Mutexes never starve, and the runtime's own goroutines do not advance the scheduler's tick | 9 of 60 |
| No order of work in `wire`, `lease` or `journal` follows a map that is keyed by pointers | 5 of 60 |
| A context cancels its children in the order of their births | 0 of 60 |
| The same, with 50 seeds run 4 times each | 0 of 200 |
| The same, without the patches of the second row | 0 of 200 |

**The wrong guess** was that real time leaks in through the scheduler. It may, but those two patches changed nothing, and were removed.

The cause was addresses. They vary slightly between runs even with the collector off, and a map that is keyed by pointers is walked in their order. A small map hides this, since up to eight entries are kept in the order of insertion.
A throwaway program with `go/types` listed every walk of such a map. Those that close connections, send heartbeats, renew leases or end recalls now sort, or use a number as the key. Those that only sum or search were left, and so were the mount's, since no simulation has a mount.
The last such map was in Go's own package `context`, where the search had not looked.

With equal fingerprints, traces still differed in two ways. The first line printed two pointers, and a client's name held the process id. With both mended, 142 runs of 36 seeds had no difference in fingerprint or trace.

## Options passed over

- **Servers as state machines,** as in TigerBeetle, replay by construction. That would mean rewriting them.
- **A constant hash for pointers** in the patched runtime would mend every such map at once. But Go's maps grow by splitting on the hash, so a large one could never grow.
- **Comparing two runs in CI** would fail a change for a divergence that harms no user, and by chance. The comparison is run on request.

## Details as of 0.6.0

CI does not compare two runs of one schedule, since a difference shows only by chance. The patches are for Go 1.26, and the script stops if one does not fit.
