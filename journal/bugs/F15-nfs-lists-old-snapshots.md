# F15: over NFS, `.snapshots` kept its first listing for good

**Found by** a tester, a model.

**How it showed.** A workstation went on listing deleted snapshots, and never saw new ones, even with `noac`.

**Cause.** The folder's times were always zero, and an NFS client keeps a listing until they change.

**Fix.** The times have the second of the newest snapshot, and a hash of all the snapshots' numbers as their nanoseconds. The present time was passed over, since `tar` would then say that the folder had changed as it was read.

**Cost.** A mount lists the snapshots once in each second in which somebody walks through `.snapshots`. A workstation sees a change that much later.

**Test.** `mount.TestTheFolderOfSnapshotsChangesItsTimeWithItsEntries`.
