# `narrow` succeeded without having seen a file's original

**Found by** the review of the code, and the tester of the operator's tools on real processes, both models.

**How it showed.** With an empty mount point as its source, or with its folders swapped, it exited with 0, and the recipe published files that were open to their whole group.

**Cause.** It walked only the source, and took "not supported" for "no ACL".

**Fix.** It walks the copy first, and fails on a file that has no original of its type, or that has an ACL. It refuses a source that cannot show ACLs.

**Test.** [`shoal import`](../import.md) has since replaced the command and its tests. It narrows each mode as it copies, so no copy is without its original.

**Cost.** A second walk, through the mount. Not measured. A source that never had ACLs must do without the step.
