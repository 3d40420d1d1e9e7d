# I19: a target with coarser times, or a link with a mode of its own, never verified

**Found by** a tester, a model.

**How it showed.** Each export to a disk that keeps whole seconds copied everything again. A link from macOS was updated by every import.

**Cause.** Times and modes were compared exactly, although the target could not hold them.

**Fix.** A local file's change time shows how coarse its file system is, and times are compared to that step. So a dry run needs no trial write. A link's mode counts as 0777.

**Tests.** `transfer.TestWhatATargetCannotHoldIsNoDifference`.

**Cost.** Such a target has no room for a fingerprint, so each repeat compares its bytes.
