# What the fixes of 0.6.0's bugs cost, and what was won back

## The problem

Four fixes were known to have cost speed, and nobody had looked for others. Unless it says otherwise, a figure here is from four cores of a busy virtual machine, with three or six nodes whose journals were in memory.

## A repeated backup

[W107](bugs/W107-a-backup-succeeds-and-does-not-restore.md) deleted the quick repeat, and its cost had only been reckoned. The tree here has 4 million empty files on four shards, and both buckets answer in 50 to 200 ms. The builds took turns.

| A repeat with nothing changed | Time, s | Processor time, s | Memory, GB |
| --- | --- | --- | --- |
| 0.6.0, which decodes only what has changed | 10.1, 9.7, 9.9 | 1.7, 1.4, 1.4 | 0.3 to 0.4 |
| After W107 | 23.7, 21.8, 21.5 | 12.9, 14.8, 16.3 | 2.5 to 2.7 |
| With no encoding or heap for each row | 18.2, 20.5, 17.1 | 9.4, 8.2, 7.0 | 1.5 to 1.6 |
| And with eight runs of a shard fetched at once | 13.4, 13.6, 12.7 | 8.3, 8.1, 7.8 | 1.8 to 1.9 |

A backup extracted the snapshot as a restore does, and threw the new state away. Encoding that, allocating for it and collecting it took nearly half of the processor time. It also waited for each of a shard's 38 runs in turn, though it keeps them all.
Every row is still decoded, and every run is still checked in both buckets, so it refuses what it did. A first backup and a restore from one fetch their runs in the same way.

About 9 s of each figure are requests that every backup makes in turn. What is left grows with the tree, at 2 µs of processor time for each file. Only believing an earlier backup could spare that, which was W107.

## Copies

Nothing was won back. `cp` of 96 MiB onto a mount took 0.45 to 0.57 s with 0.6.0, and 0.61 to 0.88 after [F204](bugs/F204-an-empty-files-block-size.md). One `copy_file_range` of 48 MiB took 0.21 to 0.25 s, and 1.35 to 1.75 after [F206](bugs/F206-a-copy-stops-at-8-mib.md).
On 32 cores with a disk, `cp` of 256 MiB made 122, 226 and 236 MiB/s with 0.6.0, and 145, 133 and 133 with b42cd8c4.
Plain writes of 64 KiB take 1.0 s for those bytes, and profiles of both copies are flat. So only larger or overlapping commits would help. These ways to them were reasoned, and none was built.

| Option | Why not |
| --- | --- |
| Cut one write of 1 MiB into a chain. | A reader could see half of a write that is promised whole. |
| Allow one request four chains, which would cover a frame. | A successor of 0.6.0 knows eight receipts. It would report 8 MiB where more had landed. |
| Copy ahead while the kernel's own copy waits for its first read, where it holds no lock. | A handled signal ends that copy early, so more would land than is reported, as in [F212](bugs/F212-a-long-write-lands-more-than-it-reports.md). |
| Give a short count to any caller that asks for more than the file has. | Programs that loop do that, but so does one that asks for "all" once. |
| Give it to a caller that has been seen to ask again. | The first short count is already the bug. |

So `cp`, `mv` and `install` are still known by name. A caller that is missed is only slower. One that is wrongly taken for them must bear their name, be installed or have their options' text in it, and yet not loop.

## `--save-on-close` from idle

| 16 MiB from a new mount, median ms of seven turns | 0.6.0 | After [F203](bugs/F203-unsaved-writes-hold-up-the-farm.md) |
| --- | --- | --- |
| Writes of 4 KiB | 216 (195 to 247) | 219 (176 to 251) |
| Writes of 128 KiB | 79 (70 to 98) | 89 (63 to 99) |
| Writes of 1 MiB | 66 (54 to 98) | 88 (67 to 186) |

The loss is 10 to 20 ms for each frame, while the bound doubles. To count a quick write several times would end it. But a shaped link is quick for its first burst, and other workers would then wait several seconds again. It was left.

## Losses that nobody had noticed

None was found. 0.6.0 and b1b30244 took turns through 21 rows of `shoal bench all` and its loads on 32 cores, three times. On four cores they took four turns through eight rows with Go clients, and through `import`, `export`, `du`, `find`, `clone`, `rm`, `warm`, `fsck`, `status` and snapshots, on inputs from one file to 7,700, and 96 MiB.

`export` of a large file, `sendfile`, a mapping and a lone `first-read` looked a fifth to a half slower. But the new build had always run second, and its mapped file had been written in smaller pieces. With the builds up at once, and seven or nine turns in changing order, the new one was at worst 4% slower in any.
