# `status` called a sound cluster unhealthy for two minutes after an outage of the bucket

**Found by** the simulator, in seed 3002016, once in 3,000 seeds.

**How it showed.** After 72 s without the bucket all was served and flushed, but `status` went on saying that PUTs keep failing at one node.

**Cause.** A failing PUT is reported until one as large succeeds, or for two minutes. By the trace, a shard was handed off just as the outage ended, so its pack was given up, and only smaller PUTs followed.

**Fix.** If a PUT that had only timed out is given up, any success disproves it. A true stall of that size still starts [a probe](E16-large-puts-that-stall.md).

**Test.** `tier.TestAPutThatTimedOutAndIsGivenUpIsForgottenAtTheNextSuccess`, seen to fail without the fix. The seed passed once with it, which shows little.

**Cost.** None seen.
