# Writes were acknowledged into deleted journal files

**Found by** a developer, a model, while looking for what an operator could do after a stop that some node had undone.

**How it showed.** The files of a running node's journal folder are deleted. The node has them open, so it goes on syncing records into files that no restart can find, and counts as one of the two zones. It recycles its files, so that can last for ever. If the folder itself is gone, the node stops at its next new file, and closes what may be the only copies.

**Cause.** A sync of an unlinked file succeeds.

**Fix.** The node's disk checks after each write that the file still has a name, and checks all its files four times a second. It copies whatever was deleted back from its open descriptor, logs an error, and holds writes until then.

**Test.** `volume.TestAJournalThatIsDeletedWhileInUseIsPutBack` and `TestWritesWaitWhileAJournalCannotBePutBack`.

**Cost.** An `fstat` for each write, which was not measured. A node whose journal cannot be put back counts as one whose disk hangs.

**What was passed over.** Failing the write is a few lines. But a script that cleans a folder on every machine would then end all three copies at once, where the nodes could have flushed them. Hanging for good has the same end, since a flush needs a commit.

**The test was flaky, and failed a run of CI.** It deleted file 0 and took that for the one being written. But the first write races the janitor, which makes a spare, and on crowded processors the spare was file 0 in 44 runs of 240. The write then went to a file that had a name, as it should. The test now asks which file is active, and passed 330 runs under the same load.
