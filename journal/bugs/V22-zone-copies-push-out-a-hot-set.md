# V22: copies between zones push out part of a hot set

**Fixed.** Found by a run of all the tests, in which `cache.TestAHotSetThatOutgrowsAZoneIsStillCached` failed. It allows 1% of 1,800 warm tiles to wait for the bucket. 1.4% did, for 40 GETs.

**It is not new.** The test's readers share one source of randomness, so the order of goroutines changes which tiles they draw. We ran it about 90 times on each of two commits, and printed its GETs.

| Commit | Median | The five worst |
| --- | --- | --- |
| 8371325a | 9 | 23, 24, 25, 36, 40 |
| 89301caf | 9 | 23, 23, 26, 28, 35 |

So it probably fails in one run of 50 to 100.

**Cause.** The hot set is twice one node's memory, with one node in each zone. A node's own third of it fills two thirds of its memory, and `copyShare` lets copies take two thirds more. Reads go on repaying that budget. Each further copy can push out a chunk that is in no other cache, and that one's return pushes out another.

**Fix.** A node cannot ask at each eviction whether another zone has a chunk, but it sees which chunks other zones borrow. They ask their lenders in one order, so just one copy of each chunk is lent.
A lent tile now gives its chunk twice the chances that any use within the zone can earn, and the copies go first. Equal chances would not do: evictions are rare, so every chunk has its most by then (reasoned).

| 800 runs after the fix | Median | The five worst |
| --- | --- | --- |
| GETs | 0 | 15, 15, 16, 16, 19 |
| Tiles that waited, of the 1% allowed | 0 | 0.28, 0.33, 0.44, 0.5, 0.5% |

Four runs in five now make no GET. The share that crosses a zone is 53%, and at most 57%. What remains is probably a node whose every chunk is lent, so that a new copy must push one out.

**Passed over.** Charging misses to the budget stops later copies, but not the chain of misses that one copy starts. Evicting all copies first would let any scan empty a zone of them.

The test is unchanged. `TestAChunkThatAnotherZoneBorrowsOutlastsCopies` pins the rule.
