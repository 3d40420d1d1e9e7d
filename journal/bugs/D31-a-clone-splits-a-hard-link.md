# D31: a live clone can split a hard link

**Open.** It came with the fix of [D21](D21-a-clone-has-what-a-name-never-had.md).

**Found by** a tester, a model, on real processes.

**How it shows.** A file with two names changed during a clone, and gained or lost a name. The clone had two separate files. Of 163 clones beside a link that kept moving, 29 also lacked that link.

**Cause.** `copyOrLink` makes a second copy if the first may be older than the name, and leaves the first one's names alone. The catch-up owes each inode only one name.

**Fix.** [D30](D30-a-clone-has-a-later-tag.md)'s fix had widened the split to times and extended attributes, which is undone. A later name can so have those of the first copy. No fix of the rest has been tried.

**Tests.** `trees.TestACloneKeepsTheLinksOfAFileThatIsTouched`. `TestACloneKeepsTheLinksOfAFileThatIsWritten` is marked.
