# D19: a file with links in two folders for publishing can stay mutable

**Open.** Found by a tester, a model. It came with the fix of [D15](D15-a-link-freezes-a-file-elsewhere.md), which was worse, since it could not be undone.

**How it shows.** `work/a` is linked into a folder for publishing, and `work` then becomes one too. After the link's removal, `chmod a-w work/a` publishes nothing.

**Cause.** The inode still counts `work/a` as outside. A command that meets one name cannot tell whether that is the one which was inside already.

**What is left to try.** Have the command tell the owner which names are in folders that have only just got the setting. There was no time for that.

**Test.** `client.TestAFileStaysInPublishingIfItsOtherFolderHasJoined`, which is marked.
