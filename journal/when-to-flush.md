# When a shard flushes

## The problem
The goal is one PUT for 100 small files. The first policy flushed any shard with 1 MiB, or with anything 10 s old, once a
journal was 40% full, and every shard that had anything above 70%. On 3 nodes with 512 MiB journals, 200,000 files took
15,593 PUTs: one for 13. Near full, each shard flushed again as soon as it had one new file.

## Options
| Option | Verdict |
| --- | --- |
| Heaviest shards first, and later (from 65%) | Chosen. A million files: 8,220 PUTs with 12 GiB of journals, and 24,276 with 3 GiB. The old policy was not run at those sizes |
| The run inside the pack, for one PUT a flush | Reasoned only. It halves the count, but each obsolete run becomes dead bytes in a live pack. 3 GiB of journals hold about 80 files a shard, so it would still miss |
| Checkpoints kept in the journal | Reasoned only. 1,024 overlays in three copies would take much of a small journal |
| One object for all of a node's shards | Reasoned only. It is the one option that meets the goal at any journal size and write rate. Deleting such an object needs agreement between shards that have since moved apart, which is a new protocol with its own ways to lose data |

A shard's weight grows with its wait, because the node's heaviest shards may be on other volumes than the one that is full.

## Unlinked files
An unlinked file must stay readable for two minutes, which is also the flush age, so every temporary file was flushed.
Purging sooner would need a message at each open. Instead an unhurried flush leaves such files' patches in the log. That
holds back trimming, so it stops at 30% full, and for files that outlive their purge time.

## What we got wrong
- **Compaction's memory.** Each compaction reserved 96 MiB of the node's 288, in the queue that flushes use. With 341
  small shards on a node, three ran at a time, and five rounds of overwriting with a flush after each took over 3 minutes.
  It now reserves what its packs hold, reads them side by side, and is put off if it would have to queue. The same
  rounds then took about 2 minutes.
- **The 288 MiB as a limit on the flush rate.** It was not: 3 nodes flushed 0.5 to 1.1 GB/s on a busy machine. Chunks are
  now assembled in the pack's own buffer, 32 at a time. That was not timed against the old way.
- **The cold read.** We expected 128 MiB of read-ahead to give 640 MB/s. A mount with a 256 MiB cache gave 256 MB/s, and
  one with 1 GiB gave 452, against 1.2 GB/s with no latency. A stream waits for the slowest fetch in its window, and the
  cache evicted read-ahead before what had been read. Dropping what is behind, with a larger window, gave 919 to 987 MB/s.

## Left as it is
With 128 MiB journals the bucket took 37 and 48% more bytes, in two runs, than were written, probably because a pressed flush takes chunks that
are still growing. Leaving those out would make packs smaller just when PUTs are scarce.

## Chunks that grow while their pack waits
A round deals chunks into packs by their lengths, and may then wait minutes for memory behind a throttled bucket. The pack
was laid out from the lengths after that wait, so thousands of files that had just been begun could make one of gigabytes,
beyond both the memory reserved and the 32 bits of an offset. A pack now takes more memory only if it is free, stops at
64 MiB, and leaves the rest to another. Cutting at the reserved size would have cost a PUT whenever any chunk had grown.

## The count of small files' PUTs
`TestSmallFilesShareTheirPutsWhileTheJournalFills` took 24 to 32 PUTs in 160 runs, against a bound of 32, and met the bound 7 times. Its writers ended just where the journals fill for
the third time, so the last flush was sometimes a fourth round, which with the watermarks can make 36. Ending later was not enough: 39 PUTs for 3,760 files. Folders fell unevenly on the shards, and while one
slow flush kept the journal full, the busiest shard flushed again. With even folders and a bucket of steady latency, 3,840 files took 33 to 36 PUTs in 500 runs, against 38.
The uneven workload stays as `TestSmallFilesShareTheirPutsThoughTheShardsFillUnevenly`. It runs three times: two must meet the bound of 32, and all one of 40.
On one processor it took 24 to 28 PUTs in 300 runs, where 0.2.0 took 25 in each of 200. Neither test counts the nodes' pulses, which 0.2.0 lacks. They were 5 here, and have a bound of their own.

## Details as of 0.6.0

| A shard flushes when | |
| --- | --- |
| it has 8 to 40 MiB, a size that it draws at random, or over 8,192 writes, and the oldest is 10 s old | all but the last 5 s |
| a change is `--flush-after` old | 2 minutes by default |
| its fullest journal is over 40% | if it holds 8 MiB of the journal |
| its fullest journal is over 65% | the node's heaviest shards first, and lighter ones as they wait |
| a node that has its log is leaving, down or restarted | at once |
| you run `shoal flush` or `shoal stop` | at once |

While the journals are under 30% full, the first two leave out files that have been unlinked. Such a file is purged about
two minutes later, and reaches the bucket only if somebody keeps it open. Until the next flush it counts as dirty.

Each shard has its own packs. So when small files are spread over all the shards, a round of flushes costs two PUTs for
each shard, and there is a round whenever the journals reach 65% or `--flush-after` passes. With 1,024 shards, one PUT for
100 files needs 205,000 files in each round. For files of 1 to 16 KiB that takes both of these:

- About 10 GiB of journals in the whole cluster. Three nodes have that by default, and so does a local cluster.
- At least 1,700 new files a second, or a longer `--flush-after`. Slower writers cost at most 17 PUTs a second.

Fewer shards (`shoal format --shards`) lower both in proportion.
