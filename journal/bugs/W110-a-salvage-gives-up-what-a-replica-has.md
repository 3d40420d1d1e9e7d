# W110: a salvage gave up changes that a restarted replica had

**Found by** the simulator of disasters, in seed 1,930,093. A reader of the journal, a model, listed it as a bug after [the judge had been eased for it](../salvage.md#a-takeover-that-is-lost-after-the-disaster).

**How it showed.** Two replicas were lost, the third lost its power, and a takeover was declared onto disks that were then lost too. The salvage gave up about 2 s of acknowledged changes that the third replica had. Its time was true.

**Cause.** A lost takeover may have replaced [any record but the committed ones](J26-a-salvage-trusts-reused-positions.md). A replica knew which those were only in its memory, and the watermarks lag by 2 s.

**Fix.** A volume notes how far each of its open segments is committed, with the next probe of its disk after it hears of a commit (`journal/commitnote.go`). One note has them all. Nothing waits for it, and only a salvage reads it.
The judge's excuse is deleted with its two tests, so it again demands all that is a second older than the disaster.

| Option | Verdict |
| --- | --- |
| The receipts in shared memory | They cost no write, but a power cut loses them, and that is the seed's restart. |
| Infer from the configuration that the takeover cannot have started | The old disks had not been declared lost, so they could have come back and answered it. |
| The position in each record's frame | It changes the format, and says nothing of the last records before a quiet spell. |
| A stream at the highest epoch, like that of the volume's life | 0.6.0 would take the volume for another bucket's, so it would need a gate. |
| A stream at epoch zero | Chosen. 0.6.0 drops it. |

**Cost.** A volume writes at most four notes a second, of about 12 bytes for each open segment, and none while the cluster is idle. Each takes the place of a probe's empty record, so it adds no sync.
At first the note had a timer of 300 ms and a sync of its own. In the simulator, 100 writes in 11 s then took 180 syncs, where they and the probes account for 144.
Even that did not show in a lone write of 8 KiB on a quiet machine's disk. Its median was 945, 1,120 and 1,033 µs with notes, and 924, 1,072 and 1,086 without. Its p99 was 1,718, 2,007 and 1,932, against 1,831, 1,925 and 2,067.
The pinned counts of syncs leave it out, as they do the proof's, since it comes at a time of its own.

**What is left.** A change is noted up to 550 ms after its commit, since the news may wait for a heartbeat. A younger one can still be given up, and the salvage's time allows for that.

**Tests.** `fsck.TestASalvageKeepsWhatARestartedReplicaKnewToBeCommitted` also shows the loss without the rule. Under the strict judge the seed failed 8 of 30 runs without the note, and none of 40 with it.
`simulation.TestNotesOfCommitsTakeNoSyncsOfTheirOwn` counts the syncs.
