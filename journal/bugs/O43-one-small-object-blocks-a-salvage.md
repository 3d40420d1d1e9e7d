# One unreadable pulse or entry of the history blocked a salvage, or later starts

**Found by** a tester of the operator's tools, a model, and as a lead by another.

**How it showed.** The store failed every read of the pulse of a node that had long left. Each salvage without nodes then said that the bucket did not answer. And after a salvage that had made a new configuration, each `shoal start` read old entries of the history, and failed if one was archived.

**Cause.** The error named no cure. The salvage sorted the revoked credentials, so the old entries' lists no longer began the configuration's.

**Fix.** The salvage still fails, since an unread pulse may be that of a running node, and an unread entry may hold a revocation or the lineage. Each error names the object, and says that it may be deleted. The list keeps its order, so an entry that tells nothing new is never read.

**Tests.** `fsck.TestASalvageNamesAPulseThatCannotBeRead` and `TestAnArchivedHistoryStopsNoStartAfterASalvage`.

**Cost.** None.

**Passed over.** Reading only the pulses of the configuration's nodes. A node that a restored or missing configuration lacks is just the one to look for.
