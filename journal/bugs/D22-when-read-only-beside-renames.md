# D22: `--when-read-only` marks what has left, and misses what has moved

**Found by** a tester, a model, on real processes.

**How it showed.** 1. Writable files were moved out while the command ran. A later `chmod a-w` in their new place froze them for good, as in [D14](D14-when-read-only-freezes-other-files.md).
2. Folders were moved from one subfolder to another. The command succeeded, and their read-only files could still be truncated.

**Cause.** The command shared its walk with the one that freezes a tree, where nothing can enter or leave a folder that has been reached. This setting stops no rename.

**Fix.** Each request names a version at which the inode was in a walked folder, and the owner refuses it if the inode has gained or lost a name since. That also covers the count of a file's names, and the wait for its maker.
The tester suggested comparing the folder that an inode names. That is only a hint, which `link` and `unlink` leave wrong, so files would have been passed over.

After the walk, the command asks each folder for its arrivals, [as a clone does](../jobs-beside-renames.md). Walking again until nothing changes was rejected, since a folder that keeps moving can dodge each pass.
If an owner has forgotten its arrivals, the folder is listed again, and the pass counts only if the owner says that no subfolder has left it.
At level 4 the command at first listed changed folders only four times, and a folder could dodge those. It now asks for arrivals there too, since that stores nothing.
A node of 0.4.0 tells only that a folder has changed. The command then needs a pass in which none of that node's folders has, and otherwise fails after 32. So during a rolling upgrade it can fail beside busy jobs, which we had first avoided at the price of a wrong answer. Such a node also ignores the version.
At first a folder had to be found just where it had arrived, and the test took up to 30 of the 32 passes. Any walked folder now does, and with pauses between its renames the test takes two or three.

**Cost.** From the code: one more read for each folder in each pass, and up to two for each entry that is on another shard than its folder. The command keeps a record of each folder in memory. Any client that may write can now ask for arrivals.

**Test.** Those in `fsclient/dodge_test.go`, `client.TestNothingThatLeavesDuringTheWalkIsPublishedLater` and `client.TestFoldersThatMoveDuringTheWalkAreForPublishingToo`.
