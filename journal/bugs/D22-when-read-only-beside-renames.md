# D22: `--when-read-only` marks what has left, and misses what has moved

**Found by** a tester, a model, on real processes.

**How it showed.** 1. Writable files were moved out while the command ran. A later `chmod a-w` in their new place froze them for good, as in [D14](D14-when-read-only-freezes-other-files.md).
2. Folders were moved from one subfolder to another. The command succeeded, and their read-only files could still be truncated.

**Cause.** The command shared its walk with the one that freezes a tree, where nothing can enter or leave a folder that has been reached. This setting stops no rename.

**Fix.** Each request names a version at which the inode was in a walked folder, and the owner refuses it if the inode has gained or lost a name since. That also covers the count of a file's names, and the wait for its maker.
The tester suggested comparing the folder that an inode names. That is only a hint, which `link` and `unlink` leave wrong, so files would have been passed over.

After the walk, the command asks each folder for its arrivals, [as a clone does](../jobs-beside-renames.md). Walking again until nothing changes was rejected, since a folder that keeps moving can dodge each pass.
If an owner has forgotten its arrivals, the folder is listed again, and the pass counts only if the owner says that no subfolder has left it.
The bug stays **open** at level 4. Changed folders are listed again up to four times there, and such a dodge is still possible. A node of 0.4.0 tells only that a folder has changed, and to refuse for that would fail the command beside any job that writes frames. A node of 0.4.0 ignores the version.
At first a folder had to be found just where it had arrived, and the test took up to 30 of the 32 passes. Any walked folder now does, and with pauses between its renames the test takes two or three.

**Cost.** From the code: one more read for each folder in each pass, and up to two for each entry that is on another shard than its folder. The command keeps a record of each folder in memory. Any client that may write can now ask for arrivals.

**Test.** Those in `fsclient/dodge_test.go`, of which the one for level 4 is marked, `client.TestNothingThatLeavesDuringTheWalkIsPublishedLater` and `client.TestFoldersThatMoveDuringTheWalkAreForPublishingToo`.
