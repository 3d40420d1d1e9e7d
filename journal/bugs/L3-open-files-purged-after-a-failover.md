# A cut-off worker's open files were purged if a node failed meanwhile

**Found by** the review of the code, a model.

**How it showed.** A worker held a texture open and was cut off with its zone. The texture was replaced, and five minutes later the worker got ESTALE.

**Cause.** What a client may have open was known only from the owner's table of leases, and a takeover loses that.

**Fix.** Every client polls every node, so a new owner knows who was there. Each of them is *untold* until it has been heard for 45 s, in which it names its files. An untold client that is silent counts as having every file open that was made before its silence, so what it holds back cannot grow. Such files may take half of the space for silent clients, which leaves room for those known to be open. A handoff carries the untold and the silent clients, so a node that joined during the cut knows of them too.

**Test.** `simulation.TestAnOpenFileOutlastsACutOfFiveMinutes` and `TestAnOpenFileOutlastsATakeoverByANodeThatJoinedInTheCut`. `TestARemovedFileStaysWhileASilentClientMayHaveItOpen`, which also demands that other files go, is unchanged.

**Cost.** Idle clients go on polling. A worker that dies before a failover, or within 45 s of it, keeps up to 8 GiB of deleted files on each of those shards for a day.

**What the first design missed.** If all nodes restarted during the cut, none knew that the client existed. A tester of the core, a model, showed that on real processes. Keeping every old file for a day after such a restart would close it, but a restart would then stop all purging of old files. Logging the silent clients in each shard misses one that is cut off by the same power failure. So the node that plans stores one list of all clients in the bucket, whenever that changes. Each node reads it as it starts, and purges nothing before. `TestAnOpenFileOutlastsARestartOfAllNodesInTheCut` shows it. It costs a GET at each start, and a PUT of nine bytes a client at most every 2 s. A client that first connected within 2 s of both the cut and the restart is still unknown.

**Passed over.** Dropping the bound on space. Each kept file is logged again every two minutes, so one dead worker and one `rm -r` of ten million files would cost 80,000 records a second.
