# D19: a file with links in two folders for publishing could stay mutable

Found by a tester, a model. It came with the fix of [D15](D15-a-link-freezes-a-file-elsewhere.md), which was worse, since it could not be undone.

**How it shows.** `work/a` is linked into a folder for publishing, and `work` then becomes one too. After the link's removal, `chmod a-w work/a` publishes nothing.

**Cause.** The inode still counts `work/a` as outside. A command that meets one name cannot tell whether that is the one which was inside already.

**Fix.** An inode never knows all its folders. But its names begin all inside or all outside, so it lists the folders of those that come to be on the other side. The command says in which folder it has met a name, and the list shows whether that was counted as outside.

We passed over having the command say which folders have only just got the setting. A repeat after an interruption would not know, and two commands at once would count a name twice, which is D15 again.

**Cost.** Up to 32 inode numbers in a file with names on both sides. Past so many, running the command again still mends the count.

**Test.** `client.TestAFileStaysInPublishingIfItsOtherFolderHasJoined`, which was marked. It now has ten histories.
