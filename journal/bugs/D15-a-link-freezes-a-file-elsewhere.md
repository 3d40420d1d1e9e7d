# D15: a file that once had a link in a folder for publishing becomes immutable elsewhere

**Found by** a tester, a model, by reading. The test below reproduced it.

**How it showed.** After `ln work/a pub/a` and `rm pub/a`, a `chmod a-w work/a` froze the file for good. So it did after one of two names was moved out.

**Cause.** A file lost the setting only if its one name was moved. An inode does not know where its names are.

**Fix.** From level 5 the inode counts its names that are known to be outside, and loses the setting once all are. Clearing it at any removal would have broken publishing by `link` and `unlink`.
For a file that is there already, the command tells the owner how many of its names it has met.

**Cost.** One number in the inode.

**Test.** `client.TestAFileWithNoNameLeftInAFolderForPublishingStaysMutable`.
