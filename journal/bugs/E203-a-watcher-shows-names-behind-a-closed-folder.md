# E203 and W108: a watcher shows names behind a closed folder, and paths that never were

**Found by** three testers, all models, on real mounts.

**How it showed.** Root closed a folder, and then made files in its subfolders. Another user's watcher printed half of their names, also when it had been paused and the files were made 5 s later.
Likewise a file that was made just after its folder's rename was reported under the old path (W108). The manual had been changed to allow that.

**Cause.** The model took each shard's answer by what the other shards had last said of the folders above. Those are asked in their own time.

**Fix.** An answer is [held until the way to it is confirmed](../watching.md#confirming-the-way), by requests that were sent after it. The manual's exception is gone.

**Cost.** An event takes one or two more round trips, and up to 50 ms more on a busy watcher. It also waits for the shards of the folders above, so their failover delays it by 3 s. Until the nodes run 0.7.0, a change that was acknowledged in the last milliseconds can still be missed.

**Tests.** `watch.TestAUserHearsOfNoNameThatWasMadeBehindAClosedFolder` and `TestNoEventHasAPathThatItsFileNeverHad`. `TestAWatcherTellsWrongThingsUnlessItConfirmsTheWay` shows that both fail without the rule.

**A fault of the fix.** A tester, a model, pointed a name at one file, another and the first again within 0.1 s, and the watcher stayed on the second. The last note matched the model, and was dropped while the second was still held. `TestANameThatComesBackIsNewsWhileAnotherFileIsHeldForIt` covers that.
