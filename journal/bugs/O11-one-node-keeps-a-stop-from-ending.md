# One faulty node kept a stop from ending

**Found by** the review of the code, a model.

**How it showed.** A node that crashed every few seconds undid the stop at each join. One that might not write to the bucket had the stop start over every 5 s, for over 130 epochs. The stop listed sound nodes as away, and `--undo` said that the cluster ran when it did not.

**Cause.** A join set the cluster running. Shards were handed off only while it ran. Any node without a report counted as away, as all do just after a change of planner.

**Fix.** A join changes no held stop. While a stop settles, owners that cannot flush hand their shards off. Only nodes that are down are listed. `start` lifts the stop itself, and a waiting `stop` then fails.

**Test.** `admin.TestAStopFinishesThoughOneNodeKeepsCrashingAndRestarting`, `TestAStopListsOnlyTheNodesThatWereAway`, `TestUndoingAStopSucceedsOnlyIfTheClusterThenRuns`, `simulation.TestAStopEndsThoughOneNodeMayNotWriteToTheBucket`.

**Cost.** None known.
