# The journal volume

## The problem
Every write waits for a sync on two volumes, and a node holds replicas of up to 512 shards. A volume must turn many
small appends into few syncs, start quickly, keep little in memory, never serve damaged bytes, and free space although
each shard trims at its own pace.

## What was chosen
- **One log for all segments.** A file for each segment would cost a sync for each shard. This was reasoned, not built.
- **One goroutine for each sync.** It writes the whole queue, starts the next, and then answers all who waited. At
  first the caller synced, to save a wake-up. But each caller then needed a goroutine, woken once to queue and once more to
  answer ([the write path](write-path.md#fewer-hand-offs)). Indexes, recycling and copying forward belong to a janitor.
- **The disk has no unsynced state.** Records wait in the volume's memory, and the disk's one write call is `pwritev`
  and `fdatasync`. SIGKILL therefore loses queued records on the real disk, and the local cluster's simulated volume is the
  real one plus a delay. It does not lose a write that the kernel has already taken; the in-memory disk drops or tears those.
- **A salt for each use of a file.** Frames are checksummed from it, so what a recycled file held before, or a payload that
  imitates a frame, cannot pass for a record.
- **Each frame names where its write began.** A bad stretch followed by a later write was synced, so it is damage and is
  reported. One followed by nothing is a torn tail. Damage in the very last write looks torn, which is safe only because
  a restarted replica never vouches for the end of a log.
- **The last record may overhang its file.** No record is then too large, and no file ends in a hole that would make it
  look worth copying for ever.
- **Copying forward gets keener as the volume fills:** files up to 1/16 live below half full, up to 1/2 above, and up to
  3/4 near the limit. So an idle shard's few records pin nothing. The thresholds are guesses.

Memory is 16 bytes a record. A restart reads 32 bytes a record from indexes, and scans only files that have none.

## Pre-writing
Writing the whole limit at start was ruled out by its cost on 60 nodes that share a disk. The janitor keeps one zeroed
8 MiB file ahead; a writer that outruns it takes a file that grows. Freed files are kept, up to the limit.

`go test -bench Sync ./internal/server/volume`, on a 32-core AMD EPYC virtual machine shared with other work (load 10 to 39).
Microseconds for each record, as the least and greatest of three or four runs:

| payload, writers | new volume, no pre-writing | new, one file ahead (chosen) | new, zeroed 4 MiB at a time | recycling |
| --- | --- | --- | --- | --- |
| 200 B, 1 | 207-449 | 193-463 | 200-387 | 257-657 |
| 7.5 KB, 1 | 277-618 | 196-633 | 295-455 | 186-221 |
| 7.5 KB, 64 | 17-28 | 15-31 | 16-21 | 12-14 |
| 1 MiB, 1 | 1,294-2,657 | 1,090-2,695 | 1,175-2,098 | 600-867 |
| 1 MiB, 8 | 2,567-3,067 | 1,579-3,278 | 2,207-3,106 | 380-569 |

Recycling clearly wins for all but the smallest records, and streams at up to 2.7 GB/s. The three ways of starting a new
volume differ by less than the noise. The guess that zeroing ahead would slow a streaming writer, by doubling the bytes
written, was not borne out. It stays because the 7.5 KB writer was faster with it in two of three alternated rounds, and level
in the third. A volume's first burst is still two to eight times slower than its later ones. Reading a 7.5 KB payload
back, verified, took 4.7 µs.

[The write path](write-path.md) has later measurements, after which zeroing was dropped for streaming writers.

## Damage
A record that fails a read is noted, and the journal writes another replica's copy in its place. Until then its segment
is not reported complete. Having the planner replace the whole copy was the alternative, but it cannot change an open
segment. Records older than five minutes are read about every five, so that damage is found while other copies are
good; that read may be answered by the page cache. After 64 read errors or 4,096 damaged records the volume stops, as it
does at the first failed write, and the node exits. Both counts are guesses.

Damage found while scanning once ended that segment's gapless prefix on this volume, which [lost writes](bugs/J9-damage-undoes-later-writes.md). It now costs only the damaged record. A disk that
hangs without an error does not stop its node: the other two replicas commit without it.

## A failed sync, and a full disk
After a failed `fdatasync` Linux keeps the pages and marks them clean. The volume stopped, as it should, but the next process
read the record from the cache, synced nothing, and counted it as durable. Dropping the cache with `posix_fadvise` is only
advice. Opening now writes the identity, and the last write of each file without an index, again. Nothing earlier can be in
doubt, since a write starts only after the one before has been synced.

A disk smaller than `--journal-size` ended in ENOSPC on every node, again and again, and the manual's cure for a failed disk
was an empty folder. Refusing to start would not help a disk that something else fills later, and allocating the whole journal
ahead would cost a local cluster gigabytes for each node. So the janitor measures the free space, and the limit follows it.
A write that still finds no space gives up the spare files, and then stops the volume with a message that says to keep it.
Waiting for space was tried first. It let a volume that could store nothing go on renewing leases, which a test forbids.
A node now [reserves its next files](full-disks.md), so that such a write is rare.
