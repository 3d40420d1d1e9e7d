# A flipped bit in each of two journals silently undid later writes

**Found by** the tester of earlier leads, a model.

**How it showed.** Forty frames and an overwrite were acknowledged with a zone down. One bit flipped on each of the other two disks, in different frames, and the nodes restarted. 34 frames were gone, the overwritten file had its old bytes, and `status` and `fsck` saw nothing.

**Cause.** In a file that had no index yet, opening left a damaged record out, and then kept only the gapless run before it. The seal's answer was simply short, and a takeover took the longest answer for the end of the log. A damaged label or state record did the same.

**Fix.** A damaged record keeps its place, as it does in an indexed file, and a position that is missing between others counts as damaged. The mender and the takeover fill both from the other replicas. Damage to a label, a frame or a state may hide anything, so the volume stores that it may have lost records, and says so in each seal's answer until all segments of its earlier boots are closed. If no replica vouches, and two are lost, damaged in that way or unable to read their last record, the takeover waits. It has the segment marked spoilt, which strands the shard for `shoal salvage`. Two old disks that visibly lack a committed record now do that too: such a shard used to wait with no way out but `node lost`.

**Test.** `journal.TestRecordsAfterADamagedOneOutliveARestart`, `TestALossStopsCountingOnceItsSegmentsAreClosed`, two schedules of `TestSchedulesNeedTheirRules`, and `volume.TestDamageThatHidesWhatWasThereIsRemembered`.

**Cost.** A field in the configuration's segments, in a seal's answer and in a report, and one reserved stream on a volume. A damaged frame on two disks, with both nodes restarted, needs a salvage even if it held only a probe.

**What failed, or was passed over.** The first fix missed a label that reads as zeros, which a tester of the fixes, a model, then showed: zeros stood for a free file. A free file now has a label of its own, written before any record so that a torn write cannot imitate the damage. That costs a sync for each new file. A volume from an earlier release is relabelled once, and marked so. A file that is deleted or zeroed whole is noticed only if later records follow it, and otherwise counts as an old disk. Damage to a disk's very last write cannot be told from a write that a power cut tore. A node probes its disk four times a second, so that covers the last 250 ms before a crash, and it must strike both holders. Taking a later record of a stream as proof that its end is whole does not work, since copying forward puts old records after new ones.
