# H15: a newer Ganesha serves no tree that has ACLs turned off

**Found by** a model, while it tried newer releases for H6.

**How it showed.** With Ganesha 15.13, every mount failed with NFS4ERR_NOTSUPP.

**Cause.** A build with `ENABLE_VFS_POSIX_ACL` reads each file's ACL along with its attributes, and fails if the file system has no ACLs.

**Fix.** The mount tells Ganesha that the file has none.

**Cost.** None.

**Test.** `packaging.TestGaneshaIsToldThatATreeWithoutACLsHasNone`. Debian 12 has no such build, so the test gives `getfattr` Ganesha's name.
