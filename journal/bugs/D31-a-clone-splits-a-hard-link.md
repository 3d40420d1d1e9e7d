# D31: a live clone can split a hard link

It came with the fix of [D21](D21-a-clone-has-what-a-name-never-had.md).

**Found by** a tester, a model, on real processes.

**How it shows.** A file with two names changed during a clone, and gained or lost a name. The clone had two separate files. Of 163 clones beside a link that kept moving, 29 also lacked that link.

**Cause.** `copyOrLink` made a second copy if the first might be older than the name, and left the first one's names alone. The catch-up owed each inode only one name.

**Fix.** [D30](D30-a-clone-has-a-later-tag.md)'s fix had widened the split to times and extended attributes, which is undone. A later name could so have those of the first copy ([D32](D32-a-new-link-in-a-clone-has-old-tags.md)).
A clone now fails where it would need a second copy while the first still has a name. The catch-up owes a file with hard links each name that has arrived.

**Cost.** Beside a job that wrote and linked such a file about every 10 ms, 71 of 131 clones failed cleanly, and the rest were right. Beside one that touched and renamed it, all 126 were right, and most had it under several of its names.

**Tests.** `trees.TestACloneKeepsTheLinksOfAFileThatIsTouched`, `TestACloneSplitsNoLinksOfAFileThatIsWritten` and `TestACloneHasAHardLinkThatWasRenamedBehindItsWalk`, seen to fail without their fixes.
