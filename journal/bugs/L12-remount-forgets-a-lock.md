# After a remount a lock had two holders

**Found by** a tester of the mount, a model.

**How it showed.** A job locked bytes 0 to 99 through one descriptor, and locked and unlocked 100 to 199 through a second. After a remount another mount was granted 0 to 99, while the job still wrote with no error.

**Cause.** The owner merges a process's locks that touch, and keeps the descriptor of the newest. The successor took back only locks whose descriptor was saved as holding some. It dropped this one without marking it lost, and stopped renewing it.

**Fix.** A successor takes every lock that the owner has for it into its mirror, under the descriptor that the owner names, or else one that was saved as holding locks.

**Test.** `fsclient.TestASuccessorKeepsALockThatTheOwnerHasMergedWithAnotherFiles`.

**Cost.** None.

**Passed over.** Not merging locks of different descriptors, since `F_GETLK` would then report other ranges than Linux does.

**Found beside it, by reading.** A replayed change whose first copy had been fenced met a client with no locks, and a nil pointer. It now gives EIO.
