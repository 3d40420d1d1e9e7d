# The page for a dead cluster or mount resolved by itself after a day

**Found by** a reader, a model.

**Cause.** `ShoalNoNodes` knew a job for a cluster only by the last day's samples. `ShoalMountDead` knew a mount in the same way.

**Fix.** Each alert also counts its own past, for as long as Prometheus still has the job or the instance as a target. A longer window would only have moved the day, and paged for as long after a cluster was retired.
A cluster whose targets have all left service discovery cannot be told from a retired one, and pages for a day.

**Tests.** `TestAlertsFireWhenTheyShould`, seen to fail without the fix.
