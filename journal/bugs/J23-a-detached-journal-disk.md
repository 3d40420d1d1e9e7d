# A journal disk that was detached and mounted again hung its node, and lost writes

**Found by** a tester of the servers' fixes, a model.

**How it showed.** The journal disks of running nodes were detached with `umount -l` for 2 s. Service stopped for good, and with all three zones 4 of 8 shards then needed a salvage.

**Cause.** J22's fix copied the journal into the bare mount point, and acknowledged writes there. The disk hid the copy when it returned, and the guard then failed for ever on files that it would not replace. We had claimed that case in J22's entry without running it.

**Fix.** The guard copies only within the journal's own mount. Otherwise writes wait, and the log says to mount the disk again.

**Test.** `volume.TestWritesWaitWhileAJournalsDiskIsDetached`, seen to fail without the fix.

**Cost.** A node whose journal folder is covered by another disk counts as one whose disk hangs, until that is undone or it is restarted.

**What a tester then found** (a model). The first fix compared with the mount of the open folder. After a remount that is a dead one for ever, so a later deletion was never put back. The guard now notes the mount of the path whenever the folder is in place.
