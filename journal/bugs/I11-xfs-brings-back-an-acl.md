# I11: an export to XFS brought back a revoked ACL

**Found by** a tester, a model.

**How it showed.** A file came from XFS, lost its ACL in the tree, and had it again in its export. A file that got its ACL in the tree never verified.

**Cause.** XFS shows root each ACL a second time, as `trusted.SGI_ACL_*`, and setting that sets the ACL. The job copied it as any other attribute.

**Fix.** Those two names are left out in both directions, and so is `security.evm`, which signs one inode.

**Tests.** `transfer.TestTheTwinsOfACLsOnXFSAreNotCopied`.

**Cost.** None. The twins that earlier imports have stored stay in the tree, where other tools can still copy them.
