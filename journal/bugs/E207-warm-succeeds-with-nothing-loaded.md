# E207: `warm` succeeded with nothing loaded

**Found by** a tester, a model.

**How it showed.** A vendor warmed a shot that only a snapshot still had, and got "Loaded 0B" and success. `--via ""` warmed only the nodes. The tester also found that a file counted once for each listed folder above it, and that a full disk was blamed on `--cache-disk` (both of E213).

**Cause.** Caches confine a vendor by the live inode, and a purged one is in no project. `warm` took every ESTALE for a file that had been removed meanwhile. An empty list of caches passed for none.

**Fix.** The owner answers for a purged file from the newest snapshot that has it, so the vendor's caches serve it, to mounts too. `warm` passes over a chunk only once the live tree says that it has lost it, and names anything else. Empty flags are refused, and each file counts once.

**Options.** A snapshot's number in each of four requests would also cover a file that has names outside the project. It needed a gate, and changes to every reader. Such a file now fails the command with a clear error, and so does any until its owner runs this release.

**Cost.** Asking about an inode that is gone reads one row for each snapshot since its birth. `warm` makes one more request for each folder that is not on its parent's shard, for its rights.

**Tests.** `warm.TestAVendorWarmsWhatOnlyASnapshotHas`, `TestAFileCountsOnceHoweverItIsReached` and `walk.txtar`.
