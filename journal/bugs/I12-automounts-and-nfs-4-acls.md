# I12: an import widened the rights of an automounted show, and of files with NFS 4 ACLs

**Found by** a tester, a model.

**How it showed.** An outsider read the copies, and the import succeeded. A bind mount and a FUSE mock stood in for the automounter and for NFS.

**Cause.** A folder was described by its name, and opened later. The guard against hidden ACLs took ENODATA for proof that there were none.

**Fix.** A folder is listed and described through one handle. Anything that has an ACL attribute of another kind is refused without `--trust-modes`.

**Tests.** `transfer.TestAFolderThatIsMountedAsItIsReachedGivesItsOwnRights` and `TestAnotherKindOfACLIsRefused`.

**Cost.** None. An NFS 3 server can still hide ACLs without a sign, which the manual now says.
