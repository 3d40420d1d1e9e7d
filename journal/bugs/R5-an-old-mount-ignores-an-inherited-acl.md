# A mount of 0.3.0 ignored the ACL that its new file had inherited

**Found by** a tester, a model.

**How it showed.** A job on such a mount made a file under a default ACL that shut the owning group out. A member of that group read it there 15 s later. The umask had also cut the named user's rights.

**Cause.** Only reads barred an old client from inodes with ACLs. The answer to a change gave it the attributes and a lease.

**Fix.** Its create in a folder with a default ACL gives EACCES. No other change renews its lease on an inode with an ACL.

**Cost.** Such a mount cannot make files in those folders until it is mounted again with a later release.

The fix and its tests are deleted, since mounts of 0.3.0 are no longer served.
