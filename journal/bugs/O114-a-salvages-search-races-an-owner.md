# O114: a salvage's search of a shard in service could fail

**Found by** the simulator of disasters, in seed 4,000,709. Seed 4,000,364 showed the same once in a hundred runs.

**How it showed.** A salvage listed a removed file as damaged, and gave an earlier time for its sake.

**Cause.** It searches the other shards for names of such files, and for renames over them. An owner deleted a run during that search, so the salvage had to assume that a name was left.
By the code, the same race could also leave a damaged file off the list. The search for renames passed over a failure, and a shard whose checkpoint had just gone was read as an older or an empty one.

**Fix.** Both searches start a shard over after a failure, up to three times in all. A missing checkpoint counts as a failure.

**Tests.** `salvage.TestASearchStartsOverAfterAFailure` and `TestAShardWhoseCheckpointHasGoneDoesNotPassForEmpty`, each seen to fail without its fix.

**Cost.** A damaged shard is read three times.
