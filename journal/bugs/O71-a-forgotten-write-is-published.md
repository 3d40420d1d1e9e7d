# O71: a rename publishes a short file whose write its client does not remember

**Open** only for writes that left no trace, to a file that had been closed, while their writer has not reached the salvaged shard.

**Found by** the author of the fix of [O49](O49-fsync-succeeds-after-a-salvage.md), a model, as a limit of its design.

**How it showed.** A client wrote and closed a file, and a salvage lost the write. The client changed 2,048 other files, and its rename of the first then succeeded. So did a rename by another client, or by a new mount.

**Cause.** The refusal rested on the renaming client's own memory, and that had a bound.

**Fix.** What anybody knows of a loss is now stored in the inode, and refuses everybody's rename and link until the bytes change.

- A salvage marks each file in which it undoes a write.
- A client forgets a write only once its shard says that it is in the bucket. It asks every 20 s, and only the shards on which it has such writes. The journals' size thus bounds its memory.
- The same call tells the shard of each write from before a salvage, and the owner marks the files that fall short. The client keeps the write until the mark is in the bucket too.

The first version stored the mark as a position, and compared it with the file's version. That failed, since a salvage raises every version that its shard shows.

**What is left.** A file is opened again after its close has reached the bucket, and no checkpoint describes any of the new writes. The bucket is then as if they had never been made. If their writer is gone, or is slower to reach the shard than the rename, nothing can tell the file from a whole one.
A Go client that no longer knows which file a name stands for is like another worker here.

**Why no fix is possible for that.** Take two runs. In both, a file is written, closed and flushed. In the second, a worker then opens it again and writes, while no node can reach the bucket. In both, that worker and all the journals are then lost.
The buckets are equal, and nothing else is left. So a rename must get the same answer in both runs, and to refuse it would bar every flushed file.
Only a note in the bucket before a write is answered could tell them apart. But writes must go on while the bucket is down.

**A salvage also undid the notes of a refused write.** This was a gap in the fixes of X9 and F33, which a developer, a model, reasoned and then staged. With `--save-on-close`, a write was refused for a quota, and a salvage lost the owner's mark.
Any worker could then rename the short file. So could its writer, which took the version that the salvage had raised for a rerun.
The client now remembers the mark as it does a write, and the mount counts only a version above the last salvage's. That costs one call for the rename of such a file.
`mount.TestASalvageDoesNotMendAFileThatHasLostAnUnsavedWrite` and `fsck.TestNobodyPublishesAFileWhoseMarkOfARefusedWriteASalvageHasLost` both failed before.

**A new file does leave a trace.** Under `--when-read-only` it is marked until its maker has closed it. If a salvage finds the mark, the file is now refused like a short one, at no cost to any call. That also bars a whole file whose close alone was lost.

We built the same for every new file, and did not keep it. In `bench create-own` the servers took 6.8 operations for each file where they had taken 4.0, and made 703, 667 and 647 files a second against 661, 794 and 741, in alternating runs on a busy machine.
Three tests of the salvage failed, since whole files of a client that tells of no close were barred however old they were.

**So a writer now promises its close.** A mount or a Go client sets a flag in each create for writing, and in each change to the bytes of a file that it has open for writing. The inode then names that client. After the last close the client tells the owner, in the background and by the call that reports lost writes.
A salvage that finds the name bars the file until its bytes change, or its writer reports that nothing is missing. A client that makes no promise leaves no name. This also covers a file that was opened again, once a checkpoint has its truncation or its first write.

On real processes a flush came between a file's two writes, the mount ended, and all journals were lost. Before, another mount renamed the first half. Now it gets EIO. In the same run none of 261 whole files was barred. Those had been renamed at once after their close, closed just before an unmount, or kept open through a remount.

| Tried or weighed | Result |
| --- | --- |
| The Go client's `Close` waits up to 1 s for the owner to hear | It was written and taken out. `TestCloseInAHealthyClusterSucceeds` demands a close that takes no time. `FS.Close` waits instead |
| The client forgets a stored write of an open file, as it did | By the code, its own rename of a whole file would be refused if only the close was lost. It now remembers the write until the close is stored |
| The inode lists all its writers | Not built. It names the last, so a second writer's close ends the cover until the next write. So does a close that is overtaken by the next open's write |

A tester, a model, found two gaps in that. A `chmod a-w` did not publish a barred file, and nothing made up for it once the writer had lifted the bar. And a clone from a snapshot that was taken after the salvage was not barred.
Both are fixed, with `fsck.TestAReadOnlyFileIsPublishedOnceItsWriterHasSaidThatItIsWhole` and `TestTheCloneOfAHalfWrittenFileIsBarredOnlyFromASnapshotAfterTheSalvage`.
Another found that such a clone was still not barred if a mount of 0.4.0 had been making the file in a folder for publishing. That is fixed (`TestTheSnapshotCloneOfAFileThatItsMakerLeftOpenIsBarred`, seen to fail before). [O132](O132-a-lost-close-bars-a-new-published-file.md) is fixed too.

**Cost.** The last close of a written file takes one more call and one more record, for which no program waits. So `mount.TestCommonCallsCostNoMoreThanTheyDid` counts two round trips and two commits for a create and close, where it counted one of each. That was not timed. An inode has one more field. A client asks every 20 s on each shard where it has a written file open.
A whole file stays barred after a salvage if its writer died before it had told of the close ([F52](F52-a-close-that-nobody-tells-of.md)). `truncate -s +0` accepts it.

| Passed over | Why |
| --- | --- |
| Refuse to rename any file that has not been written since a salvage | Files that were flushed and are whole could never be renamed |
| Hold renames back until the writers have reported | The shard does not know who they were, so that would be a timer |
| Let `touch` clear the mark, as it does for `fsck` | `rsync` and `cp -p` set the times just before they rename |

**Tests.** `fsck.TestAClosedFileIsRememberedHoweverManyOthersAreWritten`, `TestNobodyPublishesAFileInWhichASalvageUndidAWrite` and `TestNobodyPublishesAFileWhoseWriterHasToldOfALostWrite` are for the fix, as is `TestNobodyPublishesAFileThatWasUnclosedAtASalvage`.
`client.TestNobodyPublishesAFileThatACheckpointHasCaughtHalfWritten` and `mount.TestAnotherWorkerPublishesNoFileThatACheckpointHasCaughtHalfWritten` are for the promise. `client.TestAWholeFileCanBePublishedThoughASalvageHasLostItsClose` and `TestAClientThatEndsLeavesNoFileBarredByALaterSalvage` show that it bars no whole file of a living writer.
`TestNobodyPublishesAFileWhoseWriterIsGone` is marked as expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. A second reading found that the proof holds. An inode that listed all its writers would narrow it only for two workers that write one file at once. It would know nothing of a write that no checkpoint has, and every dead writer would stay in the row and bar the file at the next salvage.
