# O214: fsck named neither the file nor the snapshot of a removed file's damage

**Found by** a tester, a model.

**How it showed.** A frame was in a snapshot, had been removed from the live tree, and its pack was lost. fsck printed only `(inode 16384)`, which the manual calls a removed file that goes by itself.

**Cause.** The audit counted old versions without noting whose they were, and fsck looked for names only in the live tree.
So it also gave an overwritten file's live path, though that read well, and said nothing of an old version whose bytes a live file shared.

**Fix.** The audit notes the file and the marks of each old chunk. A finding names the oldest and the newest snapshot that have the version, and fsck gives the file's paths in those two, by the search that `snapshot diff` uses.
If a shard is unserved, or the search fails, the line still names the snapshots.

**Cost.** An audit keeps 24 more bytes for each old chunk. Every shard scans its entries once for each snapshot that a finding names. A sound tree costs no more requests.

**Test.** `fsck.TestDamageThatOnlySnapshotsHaveIsNamedInThem`.
