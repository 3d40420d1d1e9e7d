# V14: a zone that dies in an outage of the bucket raises no alert

**Found by** a tester, a model, on real processes.

**How it showed.** A minute after a zone had died, `ShoalNodeDown` and `ShoalUnderReplicated` were not even pending.

**Cause.** Both went by the configuration, which records no death while the bucket is away.

**Fix.** A node also counts the peers that leave its heartbeats unanswered. One that is itself out of touch does not, or it would raise an alert for every other.

**Cost.** None.

**Test.** `metrics.TestAZoneThatDiesInAnOutageOfTheBucketCountsAsDown`.
