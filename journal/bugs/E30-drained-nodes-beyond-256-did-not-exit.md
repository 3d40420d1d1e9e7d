# E30: drained nodes beyond the 256th did not exit

**Found by** a run of 300 nodes [on separate machines](../separate-machines.md).

**How it showed.** After a drain of 288 nodes, 32 went on running, and said that they waited for the drain to be undone. The cluster no longer needed them.

**Cause.** A node exits once the configuration lists it among those that have left. That list kept only the last 256 names.

**Fix.** The list now loses its oldest name when a node joins, and never when one leaves. So it has at most 256 names more than the largest cluster.

**Test.** `planner.TestEachOfHundredsThatLeaveAtOnceLearnsOfIt`.
