# E205: one read that waits for the bucket hides the site cache

**Found by** a tester, a model, on real mounts.

**How it showed.** The bucket was down, and one program read a cold file. After 6 s its mount called the cache failed. The next read, of a shot that the cache had, went to the nodes and hung for the outage.

**Cause.** One chunk's 6 s counted against the whole cache. A read that had turned to the nodes never came back, though a copy of it found the cache working and threw the bytes away.

**Fix.** A read that is overdue at a cache which answers its pings goes to the nodes, and the cache counts as failed only if they do deliver. A read that has waited a second at the nodes also asks any cache that works by then, and the first answer wins. A piece whose time runs out at the cache is started again, and is no error.

To have the cache say "coming" for as long as the nodes answer it was passed over. One whose large packets are lost would then hold its reads for ever.

**Cost.** The reads that are slow at the nodes when a cache comes back can cross the link twice. A bucket that comes back can get a sound cache passed by for a second, if the nodes win that race.

**Tests.** `sitecache.TestAReadThatWaitsForTheBucketHidesNoCache` and `TestAReadThatWaitsAtTheNodesComesBackToItsCache` fail without the fix. `TestACacheThatGetsAnswersButNoBytesIsPassedBy` guards against the option that was passed over.
