# The memory of audits and jobs

## The problem

A node shares `--max-memory` out among its caches and backlogs, but three things grew with the tree and had no share ([V220](bugs/V220-clones-and-fsck-pass-max-memory.md)).

- An audit kept about 60 bytes for each empty file of its shard, and several times that for one with bytes or clones.
- A job kept a page of 1,024 inodes for each of 256 folders, which is 1 GB for eight jobs.
- A clone kept about 800 bytes for each folder and 30 for each file, until its end.

## Audits

| Option | Verdict |
| --- | --- |
| Refuse a large shard | A shard may have any number of files, and `fsck` is what mends one after a salvage. |
| Sort on a disk | It needs room on a disk that a node may not have, and a simulated one. |
| Passes by a hash of the inode | It is the simplest, but each pass reads all of the shard, and every pack. |
| Passes that the command asks for | The report would be bounded too. But the sums of a shard need one moment, and 0.6.0's command would not ask. |
| **Passes over spans of inodes** | A pass reads only its own inodes and chunks, and files that were made together share packs. |

Only the last was built. The first pass tries to keep everything, as before, so a shard that fits is read once. If its tables outgrow what it has reserved, it drops them, and weighs the inodes in up to 16,384 groups.
Further passes over the same state then take as many groups as fit. So nothing is guessed about how inodes are spread. `shoal snapshot list` counts what snapshots hold in the same way.

Each further pass reads all names again, and all chunks if the shard has clones or snapshots. A pack is read once for each span that has bytes in it.

## Jobs

One budget of pages for the whole node was dropped on paper. A folder holds its page while it waits for its subfolders, so waiting for a page can deadlock, and a clone that pauses would keep the others' pages.
Each job has a fixed part instead, which says how many folders it lists at once. It begins a page's files before its folders, so a descent keeps no files of the folders above.

The ledger of a live clone is how it [follows renames](jobs-beside-renames.md), so no folder can be let go of before the end. Each clone has a small part for it, and one at a time has the large part.
A shared pool would have made a clone's fate depend on what else runs. A clone of a snapshot follows nothing, and now keeps only its hard links.

| `--max-memory` | an audit's tables | folders that a job lists at once | a small ledger | the large ledger |
| --- | --- | --- | --- | --- |
| 528 MiB, the least | 56 MiB | 18 | 3.5 MiB | 84 MiB |
| 8 GiB | 750 MiB | 248 | 47 MiB | 1.1 GiB |

## Through a crash and a resize

Each load ran on three real nodes, which shared two cores with the bucket's stand-in and the clients. One node was killed and started again, and the cluster then grew to six and shrank to three.
The figures are the highest resident size of any node in each phase, in MiB, from one run each.

| Load | Limit | before | crash | growth | shrink |
| --- | --- | --- | --- | --- | --- |
| 100,000 dead clients, on 1,024 shards | 576 | 410 | 441 | 319 | 338 |
| 64 watchers of 2,000 folders and 8,000 files, on 1,024 shards, after which one was refused | 576 | 465 | 463 | 329 | 306 |
| `du`, `fsck` and eight clones at once, on one shard of 10 million empty files | 528 | 477 | 453 | 465 | 478 |

The dead clients ran before these changes, which do not touch them. With 30,000 files for each watcher, which such a node now refuses, the peak was 542.

**The crash ended most watchers.** By the nodes' goroutines about 14 of the 64 were left, where two nodes have room for about 42. Probably all begin again at once, and each ends at its first refusal. That is not mended, so the row's later figures are of fewer watchers.

The last row's nodes had the heap of that limit by `GOMEMLIMIT`, and the bucket took 50 to 200 ms. Each move of the shard began the `fsck` and the clones again. `fsck` ended 7 minutes after the last, and `du` and the clones had not ended by then.
Another job's longest call after the crash took 8.8 s, and in three earlier crashes 3.3, 4.8 and **12.4 s**. That was not traced, and the cores were full.

### The ballast

An earlier run of the last row reached 555 MiB, with a live heap of 320. Some nodes had about 64 MiB more than others from their start.
The runtime clears a new object if any of its pages has been used, and in 13 of 36 starts that made all of [the ballast](write-path.md) resident. A node now gives those pages back, and it happened in none of 36.

### The tester's cases, and what passes cost

| On nodes of 528 MiB | before, by the tester | now |
| --- | --- | --- |
| Eight clones of 256,000 files | 687, 948 | 447 |
| Eight clones of 75,000 folders | 694 halfway, and rising | 453, and all ended in 5 minutes |

`fsck` of 500,000 small files and their clones took 10 s in passes, and 4 s with the old code, in one run each. Both gave the same counts, and both kept within the limit at that size.

## What still has no share

These were found by listing the maps and buffered channels among a node's fields, and reading those that a client, a job or a disk seemed able to grow. Slices were not searched.

- A report lists its shard's folders, and the names that link it to other shards. It is refused past twice the audit's share.
- The tables of one file are never split, and take about 60 MB for a million chunks.
- Each shard remembers up to 2,048 renames, or about 200 KB. A node of the least memory with hundreds of busy shards has no room for that.
- The cache disk keeps about 20 bytes for each 64 KiB in which a record has been read. That is little for frames, and 300 MB for a terabyte of small files.
- What an owner notes of open files, locks and write leases expires, but has no bound within that time.
- To find a project's path, a node lists each folder above it whole.
- A job's page is counted as 384 KiB. One of symbolic links with the longest targets takes ten times that.

A journal's volume [stops after 4,096 damaged records](volume.md#damage), which one bad MiB of small records is enough for. That was left as it is. A cache disk has no such count: one with 10,000 damaged small records dropped each, and went on.
