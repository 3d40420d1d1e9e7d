# A cache disk that fills, and who gets its room

## The problem
The disk's index was a map in memory, so a disk of 1 GiB beside 16 MiB of memory stopped filling at 68 MiB of 1 KiB files. Reopening read
every key, and each segment held a descriptor. And once the caches were full of proven data, frames that had just been written had
only the probation queue's tenth, and played from the bucket at 3.5 a second.

## The index
Only the last was built.

| | why not |
| --- | --- |
| A compact table in memory | At 8 bytes an entry, 900 GB of 1 KiB files take 7 GB, and must be read at each start |
| Caching ranges of packs | Files are placed on nodes by their names, and a reader does not know their packs. Compaction would empty the cache |
| A mapped file | A page fault has no deadline, so a hung disk would stop the node |
| A hash table in a sparse file, read with `pread` | Chosen. It takes 2.3% of the disk, and the kernel keeps its hot pages |

A slot whose segment has gone is free, so eviction never touches the index. A slot has a checksum in its tag, and needs no lock and no sync. Uses are
bits in memory, one for each KiB in which a used record starts. A segment is opened for each read, which costs two system calls and needs no pool.

A look-up may now cost a read of the disk, and so may each insert. That has been measured only with the index in the page cache, on a busy 32-core machine.
A block of 16 KiB takes 35 µs, where it took 21. A disk with 10 million entries reopens in 1.2 ms (`BenchmarkRestartWithTenMillionChunks`, whose records have one byte each).

## Shares
Memory and disk evict from the queue that is furthest over its share: a tenth for what was used once, a fifth for what is
about to be read ([since raised](sequences.md) to half of a memory that has a disk), and on disk half for metadata. Proven data has what they leave. A share that nobody uses is lent.
Putting new frames straight among the proven data was passed over: a farm writes without pause, and would push every texture out.

## Tiles
A tile that missed fetched its 4 MiB chunk. That is right if the texture fits, and fetched 165 times the bytes when it did not.
Fetching a chunk at its second miss would only halve that, and double the time to warm up. A plain budget cannot do either: a texture of 512 MiB
must load within seconds, when the readers have had only a few MiB.

The hit rate tells the two apart. Once a share of the cache is filled with textures that fit, at least that share of tiles hit. So whole chunks are a debt, which may be a fixed
part of the cache ahead of the hit rate, and which each tile repays with a few times its bytes. Past that, a tile fetches only its blocks.

Sixteen readers of random 16 KiB tiles, through mounts, on six nodes with 128 MiB each. One run of 15 s each, on a busy machine:

| lead, and repayment | 2,400 MiB: fetched for each byte, from empty caches | and in the next 15 s | 512 MiB: tiles in the first 15 s |
| --- | --- | --- | --- |
| whole chunks always | | 165 | 16,040 |
| a quarter, 3 times | 19.0 | 7.1 | 16,336 |
| a fifth, 2 times | 17.2 | 5.7 | 16,626 |
| 15%, 2 times | 16.8 | 5.4 | 14,359 |

A fifth was chosen. A lower lead slows the texture that fits, and hardly helps while empty caches fill.

A lead of a fifth or less first doubled the GETs of a texture that fits. Tiles whose chunk was already on its way counted as misses, so the
hit rate lagged just when it mattered. They now count as hits.

A read at a chunk's start always fetches it whole, since it may be a small file or begin a sequence. So a scan of files' headers still fetches 4 MiB of each.

## Details as of 0.6.0

A full cache keeps a fifth of its room for what was just written, and a cache disk keeps half for metadata. Other data uses what those leave.
