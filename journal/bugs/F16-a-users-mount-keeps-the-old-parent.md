# F16: on a mount without root, `..` stayed the old parent

**Found by** a tester, a model.

**How it showed.** Another worker moved a job's folder to where the mount's own user could not walk. 15 s later the job read and overwrote `../camera` of the old parent.

**Cause.** A mount shows a move to its kernel by walking to the new place. When that failed with EACCES, it let the caller go on. A user's mount that had been detached did the same.

**Fix.** The caller gets ESTALE, until any program has walked the new path. To give the right parent, the mount would have to tell its kernel of false owners or modes for a moment, which other callers could see. That was not built.

**Cost.** Every relative path of such a job fails, since a walk does not say whether it will take `..`.

**Test.** `mount.TestAMountThatCannotFollowAMoveGivesNoOldParent`.
