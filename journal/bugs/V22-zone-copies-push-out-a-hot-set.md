# V22: copies between zones push out part of a hot set

**Open.** Found by a run of all the tests, in which `cache.TestAHotSetThatOutgrowsAZoneIsStillCached` failed. It allows 1% of 1,800 warm tiles to wait for the bucket. 1.4% did, for 40 GETs.

**It is not new.** The test's readers share one source of randomness, so the order of goroutines changes which tiles they draw. We ran it about 90 times on each of two commits, and printed its GETs.

| Commit | Median | The five worst |
| --- | --- | --- |
| 8371325a | 9 | 23, 24, 25, 36, 40 |
| 89301caf | 9 | 23, 23, 26, 28, 35 |

So it probably fails in one run of 50 to 100.

**Cause, by reading only.** The hot set is twice one node's memory, with one node in each zone. A node's own third of it fills two thirds of its memory, and `copyShare` lets copies take two thirds more. Reads go on repaying that budget. Each further copy can push out a chunk that is in no other cache, and that one's return pushes out another.

**Not tried.** Count a miss of a chunk that was pushed out against the budget, or push out copies before only copies.

The test is unchanged and unmarked, since it nearly always passes and guards the budget.
