# A cut of three minutes purged a worker's open files

**Found by** the tester of the clients, a model.

**How it showed.** With no failure of any node, 53 or 54 of 72 open files gave ESTALE after the cut: scratch files, logs that another worker had written, and files that were open only for writing.

**Cause.** Opening takes no message, and a client first names an open file 20 to 40 s later. Until then only a lease showed the owner that the client might have it. A file that was just made, a hot one, or one whose lease had been revoked had none.

**Fix.** The owner notes that a client may have a file open whenever it learns of one and no lease shows that: at a create, also on another shard than the folder's, at a write, at an answer that withholds the lease, and at each revocation. If a note finds no room, or it or a lease is evicted, the client counts as untold, as after a takeover (L3).

**Test.** `simulation.TestFilesThatAWorkerHasJustMadeOutlastItsCut`, `TestAFileWhoseLeaseWasEvictedOutlastsACut` and `TestAnOpenFileOutlastsACutOfFiveMinutes`.

**Cost.** The notes take room in the table of leases, so leases are evicted sooner. A prepare carries the client's id. Not measured.

**What the first form missed.** It noted only makers on the folder's own shard, and dropped a note silently when the table was full. In a long run the table is always nearly full, so that would have been the usual case.
