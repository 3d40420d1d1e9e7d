# One dead worker and one failover keep others' deleted files for a day

**Found by** a tester of the core, a model.

**How it showed.** An idle worker died, another wrote 96 MiB, and a node crashed. Everything was deleted, and 270 s later 29 to 43 MiB were still in the bucket.

**Cause.** The fix of L3 made it. A new owner does not know at which position a silent client was last heard, so it takes its own first. It did so again at each handoff, so every night's resize widened what was kept.

**Fix.** In part. A handoff now carries that position, so only a failover widens it.

**Test.** `simulation.TestAHandoffKeepsNoMoreFilesForADeadWorker`. `TestAFailoverKeepsNoFileForAWorkerThatDiedBeforeItWasMade` is expected to fail.

**Cost.** Up to 8 GiB of deleted files for each shard that has failed over, until a day after the worker's death.

**Still open.** The fix of L3 stays, since keeping too much is better than purging an open file. A file's times cannot stand in for the position, because programs set them.

**A second design was built, and dropped.** Each shard already marks silent clients, to spare their answers. We had it do so every 10 s with the position, and a new owner kept no later file for that client. The marked test passed.
But a worker that came back, opened a newer file and was cut off again with the owner lost that file, which it does not now: the mark was still in the log. It would have to be taken back, and committed, before the worker is given any lease.
So its reads would wait for the journal, and every new owner would have to read the marks before it serves. That is too much risk of a wrong answer for some space.

**It also kept files that were made after a failover or a start.** A developer, a model, saw [T9](T9-damaged-orphan-stops-purging.md)'s case fail two runs in three, and five changes to purging and deleting were suspected. `fsck` showed that two frames were still orphans: the case leaves a mount behind at the old addresses, and writes its frames in the first seconds of the new start.
An owner took its position only when it first looked for silent clients, up to 10 s after it began. For a client that its node has not heard since well before that beginning, it now takes the position that it inherited. `simulation.TestARestartKeepsNoLaterFileForADeadWorker` shows it.
