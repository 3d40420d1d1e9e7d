# Q29: a project that a salvage has undone, and that is made again, is miscounted

**Found by** a tester, a model, on real processes. It came with the fix of [Q15](Q15-a-file-stays-in-a-project.md).

**How it showed.** The project still counted 3 to 5 hard-linked files once it was empty.

**Cause.** The new project has the old one's id. Files on other shards kept their lists of names in it, which the repair had passed over since it was no project then.

**Fix.** If the top folder's shard has ever been salvaged, an adoption is followed by a search for the names of all files in projects.

**Cost.** From the code: that search, in the background. A failover just then loses it, and `fsck --repair` makes it again.

**Test.** `fsck.TestAProjectThatIsMadeAgainAfterASalvageKeepsNoFileWithoutAName`, seen to fail without the fix.
