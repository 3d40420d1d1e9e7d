# D11: a clone during a resize counts as a dead worker

**Found by** a tester, a model, on real processes.

**How it showed.** A clone ran while three nodes joined. After two later failovers, 12 to 17 of 64 MiB of removed frames stayed in the bucket.

**Cause.** A runner takes its leave at its start, from the nodes that it knows then. Each later `mkdir` noted it as having the new inode open, so a node that had joined since waited a day to hear from it.

**Fix.** An owner notes no opener for a runner's change. With that, the tester's script left nothing in the bucket after 140 s, in one run.

**Cost.** None.

**Test.** `shard.TestANodeThatJoinsDuringAJobAwaitsNoRunner`.
