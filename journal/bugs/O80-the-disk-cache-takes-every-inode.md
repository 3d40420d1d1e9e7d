# O80: the worker's cache took every inode of its disk

**Found by** a tester of the caches, a model.

**How it showed.** A mount read 600 small files with its cache on a disk of 1 GiB and 400 inodes. With 7 MB in use, a job could no longer make a file there, and the cache kept nothing new.
A disk of 200 GB that is formatted for large files has fewer inodes than the cache may use.

**Cause.** The cache asked its disk only for free bytes.

**Fix.** It also leaves a twentieth of the inodes free. A disk that reports no inodes at all has no limit on them.

**Test.** `diskcache.TestTheCacheLeavesInodesForJobs`, seen to fail without the fix.
