# After a salvage, a job in a folder with no name hung until the repair

**Found by** the tester of the operator's tools, a model.

**How it showed.** A job's folder was moved, and a salvage kept only the removal of its old name. An `open` that created a file there waited for over 90 s, until `fsck --repair`. One for reading gave ESTALE after 12 s.

**Cause.** As in [N33](N33-a-half-moved-folder-hangs.md), the inode gave another parent than the kernel had, but here neither had the name. The mount took its absence for a further move, and tried again. By reading, the watch on recent folders put the end of those tries off every 5 s.

**Fix.** If the parent has not changed while it was listed, and the inode still gave that parent meanwhile, the folder has no name and no move is to come (`errNameless` in `frontend/mount/follow.go`). Callers then go on, with no timeout for the attributes. The tests of racing moves never came to that verdict.

**What remains.** While others keep changing that parent, a listing proves nothing, and the callers wait for one that does.

**Test.** `mount.TestAJobGoesOnInAFolderThatHasLostItsName`, seen to fail without the fix. The finder's script passes.

**Cost.** Up to two more calls when a moved folder has to be found by a listing. Until the repair, each call in a nameless folder lists its supposed parent.
