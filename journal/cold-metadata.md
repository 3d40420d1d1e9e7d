# Look-ups in shards that do not fit in memory

## The problem
Two findings looked unrelated. With shards of 5 million files a node did about 300 cold look-ups a second, even with its runs on a local
disk. And a few seeds of the simulator, all with a small metadata cache, had opens that stalled for 11 s with no fault left, or a flush that
started over for ever.

Both came from one rule. A load held its blocks for two seconds, so that its caller would find them, and further loads waited while held
blocks were 64 MiB over the cache's size. So a node could load 320 MiB in two seconds, whatever its disk. At 420 KB of indexes for each
look-up, that is 390 a second. A read that needed several loads also waited for room before each, and meanwhile lost what the earlier ones had brought.

We had first put the 300 a second down to the size of the indexes alone, and the stalls to a simulated limit that was too small. Raising that limit only hid some seeds.

## Holds end when the reader is done

| option | verdict |
| --- | --- |
| A shorter time. | The cap rises, but a slow reader loses its blocks sooner. |
| Wait for room before every load, and release explicitly. | Readers that each hold something wait for each other. |
| **One hold for all the tries of a read. Only its first load waits for room.** | Chosen. Nobody waits for room while holding any. |

We had feared that an explicit release would leak on error paths. There are three loops in the owner, and they all clear obstacles through one function, which
releases the hold on any outcome but another load. Everything else uses `tier.Warmly`.

## Indexes in parts, with no new format
A run of 4 MiB has about 100 KB of filter and 9 KB of fences in one block, under one checksum.

| option | verdict |
| --- | --- |
| Store the index as several blocks. | Two layouts to read for ever, and old runs stay slow until they are merged. A cold look-up would take one more GET. Not built. |
| Keep all indexes in memory. | 4 GB for 171 shards, by arithmetic, and a new owner must load them. Not built. |
| **Split the index when it arrives, into parts with checksums of their own.** | Chosen. A GET of 100 KB takes no longer than one of 4, so only the caches need the parts. A node puts the index together again for a shard's next owner. |

Parts of indexes have first claim on half of the memory. By arithmetic, data blocks at 20,000 look-ups a second would otherwise turn the cache
over faster than a page of a filter is used again.

[Tiering](figures-of-earlier-releases.md#tiering) has what a look-up now costs. Most of the bytes are three data blocks of 16 KiB: the entry, the inode and the chunk.
Smaller blocks would make the fences four times as large, and were not tried.

## Filling the disk
A shard has 60,000 data blocks, and one GET for each would take a new owner hours. So a run's first miss brings 16 blocks and its second the whole run, within the
[budget for prefetching](prefetching.md). The same rule lists a cold folder of 100,000 names in a handful of GETs, with no case of its own for scans.

## Memory
The metadata cache was 256 MiB and the leases 4 million on any machine. Both are now shares of `--max-memory`. So are the overlays and the packs under way,
[below their constants](bugs/J12-memory-in-an-outage.md).

A mount passed its `--max-memory` because the kernel keeps every inode that a walk has seen, and the mount a record of each. Dropping names works on any
kernel, but it takes the folder's lock, detaches what is mounted there, and makes an open file look deleted. `FUSE_NOTIFY_PRUNE` drops only what nothing uses, so we
took it, although it needs Linux 6.18. Victims are drawn at random: the mount does not see the kernel's hits, so it cannot know which are hot. On any kernel the collector's limit now
rises with what cannot be freed, since that was what burned a core.

## Details as of 0.6.0

A node divides its heap as follows. What is left is for writes and packs on their way, and for garbage.

| | Share | Of 8 GiB |
| --- | --- | --- |
| file data | a sixth of the heap, or `--cache-memory` | 1.2 GiB |
| metadata | a quarter of the rest | 1.5 GiB |
| leases | an eighth of the rest | 8.7 million |
| metadata that awaits a checkpoint; packs under way; merges of runs; chunks on their way to other nodes | an eighth of the rest for each, up to 1 GiB, 324 MiB, 192 MiB and 256 MiB | 750 MiB for the first |
