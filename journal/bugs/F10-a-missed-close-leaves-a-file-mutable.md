# F10: a file whose close was missed could never be published

**Found by** four testers, all models.

**How it showed.** `chmod a-w` and the command both succeeded and left the file mutable. It had been closed during `shoal remount`, made by a mount of 0.3.0, left open by a Go program, or open during the backup from which the tree was restored.

**Cause.** Only a message from the maker ended the file's mark. A successor did not know that it had to send one, and the others never could.

**Fix.** A successor reports the close of every handle that has made its file. A maker names its open files every 2 s, and a `chmod` or the command publishes a file whose maker has gone. [The design](../unclosed-files.md) has the reasons.

**Cost.** One small message every 2 s to each shard on which a client is making such a file. The command takes 13 s longer if a read-only file is still being written. After a restart of a mount, the close of each file that it had made takes one commit.

**Test.** `client.TestTheFileOfADeadMakerIsPublishedOnlyOnRequest`, `mount.TestANewOwnerDoesNotPublishTheFileOfAnIdleMountOfThePreviousRelease`, and the tests of [F9](F9-a-half-written-file-becomes-immutable.md).
