# After a salvage, calls into a half-moved folder hung until the repair

**Found by** the tester of the operator's tools, a model.

**How it showed.** A salvage kept half of a folder's rename: its inode named the new parent, and its only entry was in the old one. A lone caller waited 12 s and got ESTALE. While others kept coming, all waited without end. The flushed files below were out of reach until `fsck --repair`.

**Cause.** A caller waits while the kernel has a folder under another parent than its inode gives. The mount looked for the name in that parent, took its absence for a further move, and tried again. Each new caller put the end of those tries off.

**Fix.** Before it waits, a caller looks the name up where the kernel has it. If the folder is there, that place was true during the call, so it goes on, with no timeout for the attributes (`isStillNamed` in `frontend/mount/follow.go`). This needs no timer and no knowledge of a salvage.

**Test.** `mount.TestAHalfMovedFolderIsReachedByItsName` gives a folder a wrong parent through the repair's own request. It gets ESTALE without the fix. The finder's script passes.

**Cost.** One more look-up for a caller that meets a moved folder. Until the repair, each step into a half-moved folder asks the mount, which keeps listing the supposed parent.
