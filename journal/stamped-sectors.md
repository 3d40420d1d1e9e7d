# One sync, with stamped sectors

## The problem
Since [J13](bugs/J13-last-write-damaged-twice.md), every answer waited for two syncs in turn: the record's, and then the proof's. Without the proof, damage to the last write looked like a write that a crash had torn.
In a trace of a lone 4 KiB write the second sync took 235 µs of 1,077. Trials that left it out took 0.73 to 0.75 of the time.

## What was chosen
Each sector of a log file ends with four bytes: the checksum of the other 508, plus its number, plus a seed of the volume and the file. A new file is filled with a blank pattern in place of zeros, and a recycled one has its stamps already.
A crash leaves every sector old or new, and both are sound. So the first bad record is torn only if all its sectors are sound, and is otherwise damage. That needs no old bytes and no zeroing of recycled files, which were J13's objections.

An answer still waits for the proof in the two cases that stamps cannot cover:

- **The first write to each use of a file,** since a file that vanishes whole takes its stamps with it.
- **A write beyond the stamped length,** which the label gives. A crash may leave zeros in a file that grows. A new volume that streams therefore still pays two syncs, until its files are recycled.

Otherwise the proof follows within 50 ms. **One case of detection is lost:** within those 50 ms, a synced sector that returns to exactly its earlier bytes passes for a torn one. Such a disk has lied about its sync, and the guarantees say so.

Records and indexes are laid out as before, in offsets that do not count the stamps, so one parser reads both kinds of file. The folder's version becomes 4 once the cluster is at level 6, and old files are read until they are recycled.

## What failed, and wrong guesses
- **Writes that shared a sector.** At first a write went on where the last had ended, with the stamp's running sum in memory. A flipped bit in the last record then also spoilt the place where a further record could have been, so the volume had to say that it might have lost anything.
  Two of the journal's tests of damage failed, and rightly: a takeover waited although only one known record was damaged. Each write now begins with a sector, and its last frame says so. That wastes 254 bytes a sync, and was less code.
- **An index that shared the last record's sector** would have stamped it afresh, and so hidden its damage after a second crash.
- **Trusting a record to show that its sectors are sound.** A payload of zeros verifies over a hole, whose stamps are missing. So only what this process has written extends the stamped length.
- **A salt in each stamp,** as first planned, is not needed. The frames' checksums already tell this use of a file from the last.
- **Stamps that depend on their place in a new file too.** Filling would then compute and write 8 MiB of distinct sectors, and each simulated disk would hold them. One blank sector for each file does as well.
- **Waiting for the first file to fill.** A node learns its level after it has opened its volume, so its first 8 MiB had no stamps, and a short benchmark showed no gain. A volume now leaves such a file as soon as a stamped one is ready.
- **A test of compaction began to fail in a third of its runs,** and we suspected the stamps' room. But the same compactions only began at other moments. One that ended just before the journal filled made writers wait 3.7 s for its checkpoint. A compaction now gives way earlier, at the pressure under which none would begin.

## Tests
J13's tests pass unchanged. `volume.TestNoDamageJustAfterAStampedWriteLosesItUnseen` cuts the power at each of 60 answers, harms the last write in seven ways, and fails without either rule.
`TestNoCrashMakesStampsClaimALoss` and `TestNoCrashWhileStampedFilesComeAndGoIsALoss` show that plain crashes raise no alarm, as does every seed of the simulators.

Sweeps found nothing: 9,000 power cuts and 25,200 injuries of one volume in 60 new seeds, 1,500 seeds of the journal's random faults, each with and without receipts, and 144 new seeds of the whole cluster. The aim for those was 3,000.

## What it gains
Two clusters of three nodes took turns on five cores of a busy machine, flat, with one disk.

| Median µs, and the nodes' CPU | Two syncs | Stamps |
| --- | --- | --- |
| A lone write of 4 KiB | 1,570; 1,450 | 1,216; 1,184 |
| 32 writers of 4 KiB | 4,933; 401 | 4,150; 346 |
| A lone write of 64 KiB | 2,065; 2,150 | 1,704; 1,995 |
| A lone write of 400 KB | 5,128; 5,391 | 4,573; 5,468 |

It costs 0.8% of the disk, one more copy of each byte written or read, and a second checksum of each byte written.
