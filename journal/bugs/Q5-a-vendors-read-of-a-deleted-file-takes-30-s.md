# Q5: each read by a vendor of a purged file in a snapshot takes 30 s

**Found by** a tester, a model.

**How it showed.** A `cat` of 6 bytes took 30.0 s, once the file had been removed and purged.

**Cause.** The caches judge a vendor by the live inode, which was gone, and gave ESTALE. The reader repeated that until its time was up, and only then asked the owner.

**Fix.** An errno from a cache is final. Letting the caches judge by a snapshot would have needed a new method for an uncommon read.

**Cost.** Such a read makes one futile call, and is then served by the file's owner.

**Test.** `shard.TestAVendorReadsAPurgedFileInASnapshotAtOnce`.
