# N41: a change across three shards could lose to its own earlier tries for ever

**Found by** CI, where a listing on a mount waited 11.3 s in the scenario `disaster`. No trace of that run was kept, so a model's account of it below is an inference.

**How it showed.** In about 30 plain runs on five full cores, the longest call took 3 to 6 s, and 7.6 s in one that was starved. We then slowed each sync after the restart.
At 0.4 s a sync, one rename was still under way 20 s after all other load had ended, and a listing waited for the folder's lock behind it. In the simulator it takes only 50 ms between machines, and one `link` at the wrong moment. 0.4.0 does the same.

**Cause.** A rename has two participants if, for one, both of its files were made in other folders. Suppose that a try prepares at A and loses a race at B. The coordinator sent A the abort, paused for at most 50 ms, and tried again.
But A holds its keys until the abort is committed. So the second try lost at A, to the first, and prepared at B. The third lost at B, and so on. Only a commit that beat the pause ended that, and [a second sync](J13-last-write-damaged-twice.md) has made those rarer.

In CI the listing began with the restart, which costs 3 to 4 s while the old owners' leases run out. A rename that circles for 7 s then takes the listing past 10 s, and stays under that itself.

**Fix.** A try that has lost, and has several participants, waits until its aborts are visible.

**Cost.** Such a retry begins up to one commit later. In the test, a rename that loses once takes 0.8 s, where a lucky one took 0.7 s.

**Test.** `simulation.TestARenameDoesNotLoseToItsOwnEarlierTries`, which failed in 10 of 10 runs on 0.4.0.

**The other scenarios.** These are the longest calls in seconds, with the test's settings, under the race detector on five cores that had other work too. The middle column is from before this fix and [N42](N42-a-walk-waits-for-every-rename.md)'s.
About 3 s of each is a lease that runs out. An ordinary run is thus much as it was, and the fix removes a rare long tail.

| Scenario | 0.4.0 | 0044b00a | With both fixes |
| --- | --- | --- | --- |
| `disaster` | 4.3, 3.9, 5.7 | 5.4, 4.0, 4.1, 5.3 | 5.9, 4.3, 3.7 |
| `zone-cut` | 3.5 | not run | 3.0 |
| `old-disk` | 3.3 | not run | 3.2 |
| `bad-bucket` | 2.8 | not run | 2.8 |
| `mount-kill` | 2.9 | not run | 3.0 |
