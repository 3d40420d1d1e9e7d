# A zone whose nodes were all relieved got no copy of what it had missed

**Found by** the authors, models, with `shoal check soak --duration 1h --seed 741558491`.

**How it showed.** After 33 minutes and 183 faults both nodes of zone `a` were kept out of service, one for 160 s. The zone was then cut off for 2 s. Five shards lacked their third copy for over 90 s, and the soak gave up waiting for health. Every answer was right, and the records were in two zones.

**Cause.** A relieved node stands in for its zone if that has no other, and new segments get a replica on it. But the repair of closed segments counted and chose only nodes in service. So a segment from the time of the cut stayed in two zones until it was flushed or the exclusion ended, which can take 43 minutes.
The evidence has no configuration, so this is from reading and from the test below, which shows the same symptom.

**Fix.** Repair copies go to stand-ins too. A drain still waits only for copies on nodes in service, so a slow disk cannot hold it up.

**Wrong guess.** We first took the soak's wait of 90 s for too short, since an exclusion may last longer. But a cluster is healthy with a relieved zone, so the wait is right.

**Test.** `planner.TestARelievedZoneGetsItsCopyOfWhatItMissedDuringACut`, seen to fail without the fix.

**Cost.** A slow disk may be sent the records that it missed, as one that returns from a cut always was.
