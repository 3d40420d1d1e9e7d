# After a salvage without the configuration, a writer could publish its short file

**Found by** the simulator of disasters, in seeds 5,007,047 and 5,007,054.

**How it showed.** A client had written a file whose bytes the salvage lost. Its rename then succeeded.

**Cause.** The new configuration offered no level until the planner had seen every shard enter it. A client whose question about its writes was answered in that moment took the cluster for one of 0.3.0, and forgot them.

**Fix.** The new configuration offers its level at once, since the salvage enters each shard into it.

**Cost.** None.

**Tests.** `disaster.TestClientsRememberTheirWritesThroughASalvageWithoutTheConfiguration` and `restore.TestEachFieldOfTheConfigurationHasAFate`, seen to fail without the fix.
