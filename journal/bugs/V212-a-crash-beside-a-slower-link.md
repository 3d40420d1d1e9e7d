# V212: a crash beside one slower link stalled writes

**Narrowed.** Found by a tester of the design, a model. What is left of it is [J17](J17-crash-on-saturated-links.md).

**How it showed.** With one link at a third of the others' 10 MB/s, writes waited up to 16.5 s after a crash, in one run of two. Release 0.5.0 had 14.9 s.

**Cause.** We logged each owner's queue every second, with what each replica owed it. A large change waits up to 7 s for a third replica that should keep up, and not at all for one that is four times slower than the others.
The slower node was near that line. While it counted as slow it fell 20 to 80 MB behind. Whenever it did not, all of its owner's writes waited out their 7 s for it, in vain. An owner that died then added its failover to that.

**Fix.** Past its first 2 s, a change waits only for a replica that would catch up within the rest of the 7 s (`journal/laggard.go`).

| The longest write, in s | With no fault | After the crash |
| --- | --- | --- |
| Before | 7.5, 8.4, 8.4 | 11.0, 9.5, 8.4 |
| After | 3.2, 5.0, 4.5, 3.7, 4.4 | 6.5, **11.3**, 7.8, 9.7, 6.2 |

Two or three runs shared three cores each time.

**What is left.** In the run of 11.3 s, half of the writers queued at one owner, whose connections to its replicas each carried under 1 MB/s for several seconds after the crash. Nothing was tried for that.

**Cost.** A replica that is over 7 s behind is held to only by the first 2 s of each change, so it may stay behind. Three nodes on equal, full links still kept to 10 s through a crash, in three runs. Three with one slower link were not tried.

**Test.** `journal.TestAnOldChangeWaitsOnlyForAThirdReplicaThatShouldKeepUp` has a replica that is far behind.
