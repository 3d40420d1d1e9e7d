# A legal move into a half-moved folder was refused

**Found by** a model that read the fix of [N33](N33-a-half-moved-folder-hangs.md), as a lead. The fixer of the mount, a model, staged it. No release had this.

**How it showed.** As [N4](N4-legal-folder-move-is-refused.md): a job had `a/b/c` open, another mount moved `b` out of `a`, and the job's move of `a` into `c` failed with EINVAL. Here a salvage had kept half of an earlier move of `c`.

**Cause.** A rename waits until every folder above its own is in place. A folder whose name is still where the kernel has it, or which was in place earlier in the call, lets the caller go on. That answer also ended the walk upwards. By reading, a folder that has just moved away and back had the same effect, with no salvage.

**Fix.** The walk goes on above such a folder (`standing` in `frontend/mount/follow.go`). Its attributes still get no timeout.

**Test.** `mount.TestARenameIntoAHalfMovedFolderWaitsForThoseAbove` failed in 3 runs of 3 without the fix.

**Cost.** Such a rename waits for the moves above, as any other does.
