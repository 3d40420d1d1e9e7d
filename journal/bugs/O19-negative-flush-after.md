# A negative `--flush-after` crashed the node

**Found by** the tester of the tier, a model.

**How it showed.** The node joined, took shards, and panicked.

**Cause.** The flag was not checked, and became the bound of a random number.

**Fix.** It is refused with the other flags.

**Test.** `cli.TestScripts/mistakes`.

**Cost.** None.
