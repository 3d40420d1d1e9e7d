# A worker that had unmounted counted as dead, and removed files stayed for a day

**Found by** the tester of the core, a model. **A part is open.**

**How it showed.** A job kept a removed file open for 45 s, closed it, and its worker was unmounted. The nodes were then restarted. That file was not purged, and after a failover nor were frames that another worker removed.

**Cause.** At the purge the owner asks whether the last client to name the file is silent. A node that has never heard of it must assume so, and it recorded that guess as a fact. Handoffs and the bucket's list of clients spread it, and each takeover then kept every older file.

**Fix.** The guess is marked as one, and goes nowhere. In the finder's case the frames now leave the bucket.

**Still open.** The one file stays for a day. A node could take a client that is not in the bucket's list for one that has left. But the list can be old, and an open file would then be purged, which is worse than keeping a closed one.

**Tests.** `simulation.TestAWorkerThatHasLeftKeepsNoFileOfOthers`, seen to fail without the fix. `TestAFileThatAWorkerClosedBeforeItLeftIsPurged` is expected to fail.

**Cost.** None seen.
