# Two nodes that were cut off together stopped every shard

**Found by** the tester of the core, a model.

**How it showed.** Both sides of the cut reached the bucket. Each declared the other down and took over every shard, about once a second, for as long as the cut lasted. None of 32 jobs was served, in about two cuts of three.

**Cause.** Each side had a planner, and neither had a reason to stop. Each one's takeovers ended the other's owners, and left segments that the other could not seal.

**Fix.** Beside [the rule for takeovers](E1-joiners-take-every-shard.md), a side weighs as much as the shards that it could seal. Both count the same configuration, so they agree on which is lighter. That one plans only until the other has marked it down, and goes on reading the configuration.

**Test.** `simulation.TestOneSideOfACutPlans`, with 24 cuts.

**Cost.** A shard with two of its copies on the lighter side cannot be taken over until the cut ends, as if those nodes had died. The lighter side reads the configuration each second.

**What failed, or was passed over.** The first form [yielded to the dead](E6-sound-zones-yield-to-a-dead-one.md). Before that, a side that yielded stopped reading the configuration, and missed that its rivals had been declared lost.
