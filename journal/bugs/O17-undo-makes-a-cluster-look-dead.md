# After an `--undo` with only `--bucket`, a sound cluster looked dead

**Found by** the tester of the operator's tools, a model, and the tester who followed up earlier leads, a model.

**How it showed.** For 30 s `status` said that no node answered and advised a salvage, and `revoke` accepted the nodes' only credential. So it did from any machine that could not reach them. `evict --undo` said "no longer evicted" of a client whose host stayed out.

**Cause.** A command that knew no address wrote past the nodes, which read the configuration only every 30 s. A node that was one epoch behind counted as silent, and `revoke` counted only nodes that answered. The undo removed only an equal name.

**Fix.** Commands find the nodes through the bucket first, and have one that is behind read again. Every node reads every 2 s. `revoke` counts a silent node whose pulse beats. The undo removes the entries under its name, and fails if a wider one stays.

**Test.** `admin.TestAClusterThatIsBehindTheBucketDoesNotLookDead`, `TestRevokeCountsNodesThatItCannotReach`, `TestUndoingAnEvictionLetsTheClientInOrFails`.

**Cost.** One GET of the configuration for each node every 2 s. Not measured.
