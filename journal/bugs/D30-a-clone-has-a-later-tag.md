# D30: a clone has a tag or a time that its file got after it had left

**Found by** a tester, a model, on real processes.

**How it showed.** A job moved files out of a clone's source, and then set an extended attribute and a time. Of 138 such files, 31 had those in the clone.

**Cause.** The hash by which [D21](D21-a-clone-has-what-a-name-never-had.md)'s fix tells that an inode is unchanged left both out. A folder's extended attributes were even read after all the checks.

**Fix.** The hash covers times, extended attributes and the default ACL, and all are read before the name is checked.

**Cost.** From the code: three more reads for each file that has extended attributes, and one less for each folder that has none. The runner keeps those of the folders until the end.

**Test.** `trees.TestACloneHasNoTagOrTimeThatAFileGotAfterItLeft`.
