# X70: a mount that cannot walk to its own files gives errors (open)

**Found by** a reviewer of the documents, a model.

**How it shows.** A job's folder is moved. Its relative paths give ESTALE if another file system covers the new path, or if a mount without root may not walk there or has been detached. Such a mount can also give EBUSY, EIO or a wrong offset after an append, once a file has shrunk.

**Cause.** No notification moves a folder or lowers a size, so the mount must make calls on its own files.

**Why it is open.** Only root can mount the file system a second time, or pass over permissions. [F16](F16-a-users-mount-keeps-the-old-parent.md) and [F19](F19-a-user-mounts-a-closed-root.md) have what was done.

**Test.** `mount.TestAMountThatCannotReachItselfFollowsAMove`, marked as expected to fail.
