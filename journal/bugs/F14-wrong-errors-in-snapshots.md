# F14: in snapshots the Go client gave ENOENT for ESTALE, and the reverse

**Found by** a tester, a model.

**How it showed.** `File.ReadDir` said that a folder of a deleted snapshot did not exist, so a copier left it out in silence. A vendor got ESTALE from a snapshot that was older than its project.

**Cause.** In the live tree ESTALE means that the folder was removed, and the client translated it in snapshots too. `FS.Snapshot` did not look for the root.

**Fix.** The translation is only for the live tree. `FS.Snapshot` gives ENOENT if the snapshot lacks the root, as a mount does.

**Cost.** None, since the root would have been read next.

**Test.** `client.TestAFolderOfADeletedSnapshotIsStale`, `TestAnEntryOfADeletedSnapshotIsStale` and `TestASnapshotFromBeforeItsProjectDoesNotExistForAVendor`.
