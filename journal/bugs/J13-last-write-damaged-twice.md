# Damage to the very last write, on both disks that have it, loses it unseen

**Found by** the developer who fixed [damage in two journals](J9-damage-undoes-later-writes.md), a model.

**How it showed.** In a staged run a record is acknowledged by two replicas, both crash before they write anything else, and the record is damaged on both. The takeover goes on without it.

**Cause.** Only a later write proves that an earlier one was synced. A bad last write looks just like one that the crash has torn, which is the normal result of a power cut and must not strand a shard. A node probes its disk four times a second, so only writes of the last 250 ms before the crash are exposed, and only if no third replica has them.

**Fix.** None. For any protocol there is damage that it cannot see: that which spoils, on both disks, the sectors that were written last before the acknowledgment. A crash during that write leaves the same bytes, and nothing was acknowledged then. The argument is that for [two old disks](J14-two-old-disks.md).

**What was built, and failed.**

| Design | Result |
| --- | --- |
| A last record whose frame is sound and whose body is not counts as a loss | The test below passes. But plain crashes leave such records: `volume.TestCrashKeepsWhatWasSynced` failed at its first seed. A power cut under load would often need a salvage |
| It counts as a loss only if one flipped bit explains its checksum | The test passes, and so do the crashes. With two flipped bits the write is lost unseen again, as it would be with a bad sector. Disks correct single bits themselves, so this would have mended the test and little else |

**What was passed over.**

| Design | Why not |
| --- | --- |
| Refuse when two replicas have a bad last write | A power cut under load tears both, as a rule. Every such cut would then need a salvage |
| A second sync before each acknowledgment | It would see a single bad bit, at twice the latency of every change. But it only moves the last write. The proof begins in the page where the record ends, so one bad page takes both |
| Tell a torn sector from a damaged one | That needs the sector's old bytes, and files are recycled. Zeroing them first doubles what the disk writes, and a sector that reads as zeros is the commonest damage |
| The watermarks | They are seconds behind, and the probes have long since given the proof by then |

**Test.** `journal.TestDamageToTheVeryLastWriteOfBothHoldersIsNoticed`, which is marked as expected to fail.

**Cost.** None.
