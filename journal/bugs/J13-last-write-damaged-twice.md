# Damage to the very last write, on both disks that have it, loses it unseen

**Found by** the developer who fixed [damage in two journals](J9-damage-undoes-later-writes.md), a model.

**How it showed.** In a staged run a record is acknowledged by two replicas, both crash before they write anything else, and the record is damaged on both. The takeover goes on without it.

**Cause.** Only a later write proves that an earlier one was synced. A bad last write looks just like one that the crash has torn, which is the normal result of a power cut and must not strand a shard. A node probes its disk four times a second, so the writes of the last 250 ms before the crash were exposed. So were older ones, if the damage took the writes after them too.

**Fix.** Just after a sync, the volume writes one sector in a file of its own, which says how far the latest log files are synced. A flaw before that point is damage. A proof that is itself damaged counts as a possible loss.
A crash cannot make the proof claim too much, since it follows the sync. No record counts as durable, and no answer leaves, until a proof covers it. It names 24 files, since the one before the newest may not have its index yet.

**The last milliseconds.** At first no answer waited, and a busy volume wrote one proof in 10 ms. We passed the second sync over for speed, since it only reports a loss that takes damaged disks in two zones.
But one damaged disk is enough if the other holder is declared lost, so answers now wait. A proof is one sector, and cannot be torn. If the file system has no room even to overwrite it, answers go on under the older proof.

Since level 6, [stamped sectors](../stamped-sectors.md) spare most answers that wait.

**What was built, and failed.**

| Design | Result |
| --- | --- |
| A last record whose frame is sound and whose body is not counts as a loss | The test below passes. But plain crashes leave such records: `volume.TestCrashKeepsWhatWasSynced` failed at its first seed. A power cut under load would often need a salvage |
| It counts as a loss only if one flipped bit explains its checksum | The test passes, and so do the crashes. With two flipped bits the write is lost unseen again, as it would be with a bad sector. Disks correct single bits themselves, so this would have mended the test and little else |
| Each batch writes its proof before the next batch begins | A busy disk makes half as many batches, and `journal.TestASmallChangeDoesNotWaitForTheQueueOfPayloads` failed. The proof is now written beside the next batch |

**What was passed over.**

| Design | Why not |
| --- | --- |
| Refuse when two replicas have a bad last write | A power cut under load tears both, as a rule. Every such cut would then need a salvage |
| A second sync in the log itself | The proof begins in the page where the record ends, so one bad page takes both. We first concluded from this that no proof could help, which holds only while the two are neighbours |
| Tell a torn sector from a damaged one | That needs the sector's old bytes, and files are recycled. Zeroing them first doubles what the disk writes, and a sector that reads as zeros is the commonest damage |
| The watermarks | They are seconds behind, and the probes have long since given the proof by then |

**The first proof missed whole files.** A tester, a model, removed or emptied the newest log file on two disks after a power cut, while the third zone and the bucket were behind. Acknowledged files vanished, and the status was healthy.
The volume asked the proof about each file that it found, and never asked the folder about each file in the proof. It could not have: the proof also named files that had since been freed, and nothing said which. The tests had ruined sectors, never files.
The same held for a file that was put back as it was when free, or in an earlier use. A file older than the 24 could also be cut short, since its index went with its end. A gap gave the loss away only if the same stream went on in a later file.

Now the proof is made from the files in use. It has the salt and end of each of the last 24, and the sum of those words for all the older ones, which no longer grow. If the folder does not match, the volume may have lost anything, and does not vouch for a log.
Three things keep a plain crash from looking like that:

- Before up to 32 files are freed, a proof is stored that lists them as going, and counts them neither way. The janitor waits for it, and no answer does.
- The proof has the next sequence. Files from there on are ignored, and a restart never hands out an earlier one, even if the newest files were freed.
- A file whose free label finds no room on the disk is removed, since it would otherwise come back uncounted.

| Passed over | Why not |
| --- | --- |
| Require only the newest file that the proof names | It mends the tester's script, and leaves every other file |
| Require the 24 named files | A journal of the default size has 512 |
| Count the files | An earlier use of a file counts the same, and so does one that is cut short |
| A list of all the files | It outgrows a sector, so a crash could tear it |

The check errs on the safe side. An older copy of the proof, or of a file that is now free, may be reported although no record is lost. A whole folder that is put back agrees with itself, and is [another bug](J14-two-old-disks.md).

**Tests.** `volume.TestNoLogFileIsLostUnseen` harms each file of a log in six ways, and `volume.TestNoCrashWhileFilesComeAndGoIsALoss` cuts the power 600 times. Each also runs without its rule.
`volume.TestNoPairOfBadSectorsLosesARecordUnseen` and `journal.TestDamageToTheLastWriteOfBothHoldersIsNoticedMillisecondsLater` run with and without the rule. `volume.TestNoCrashMakesTheProofClaimALoss` cuts the power under load, and every seed of both simulators fails if a node
finds a flaw on a disk that nobody has damaged. `journal.TestDamageToTheVeryLastWriteOfBothHoldersIsNoticed` and `TestDamageToTheLastWriteIsNoticedThoughItsOtherHolderIsDeclaredLost` fail unless answers wait.

**What waiting costs.** Each figure is from one of three alternating runs, with three nodes and their mounts on three cores of a busy machine. A bare sync took 0.17 to 0.25 ms.
Render night ran 4 tasks a second for 12 s, with small frames and no resize, so its slowest task stands for the p99.

| | Before | Waiting | Waiting, with batches in turn |
| --- | --- | --- | --- |
| A lone 4 KiB write, median in ms | 0.94, 0.99, 1.12 | 1.37, 1.03, 1.17 | 1.31, 1.11, 1.54 |
| Render night, median wait in ms | 322, 370, 337 | 393, 510, 435 | not run |
| Render night, slowest task in ms | 603, 639, 628 | 757, 995, 884 | not run |
| Tasks per CPU-second | 2.73, 2.69, 2.30 | 2.50, 2.12, 2.31 | not run |

**Cost.** Up to one more sync for each batch, one more for each batch of freed files, and none on an idle node. The folder's version becomes 3. One trap: a displaced folder was put back in reverse order of names so that the identity came first, and `proof` sorts after it.
