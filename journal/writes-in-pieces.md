# Large writes in pieces, and a thread for each volume

## The problem
A write of 1 MiB crossed to its owner, then to the replicas, then into the page cache, and then to the disk, and each step waited for the whole of the last. A lone write of 8 KB took 2.7 times
as long as in a bare program with the same messages and syncs. That program gained most from pieces, and from one thread that both polls and syncs.

## Pieces
In 0.5.0 the owner passes a payload on as it arrives, and the record follows without it. Replicas keep the pieces in memory. Writing them to the disk at once would overlap one more step, but would change the journal's format.
Instead a volume writes 256 KiB at a time, and starts the disk on each with `sync_file_range`. Splitting a write into several changes in the client would need neither, but readers could then see half of it.

## One thread that polls and syncs
Commit 04ee1edb lets a replica's reading goroutine sync an idle volume by itself, and then wait for the next batch in `poll`, past Go's poller. It was removed in cfac9575, since it gained nothing, and a hung disk would stop
its connection from being read.

## Figures
Clusters of three nodes took turns on four cores of a busy machine, with one disk. These are medians of 9 turns through a mount, in µs, with the range. The last column has 7 turns.

| | 8 KB | 1 MiB | 1 MiB, `--link-speed 120MiB` |
| --- | --- | --- | --- |
| The bare program | 185 (176 to 231) | | |
| Whole payloads | 530 (479 to 714) | 5,399 (4,905 to 6,335) | 30,130 (29,090 to 31,449) |
| Pieces | 530 (504 to 749) | 5,288 (4,581 to 7,753) | |
| Pieces and strides, as in 0.5.0 | 547 (503 to 713) | 5,090 (4,393 to 5,896) | 23,754 (23,070 to 25,584) |
| The reader syncs | 538 (503 to 720) | | |
| The reader syncs and polls | 567 (501 to 694) | | |

Pieces save a fifth where the link is the limit. On four shared cores the steps have nowhere to overlap, and the gain is within the noise.

Clusters of six nodes then took turns on a quiet virtual machine with 32 cores and a slower disk. These are the medians of three runs, of which the first was on a fresh machine:

| | 8 KB, µs | 1 MiB, µs | 16 writers of 64 KiB, MiB/s |
| --- | --- | --- | --- |
| The bare program | 464, 448, 446 | | |
| 0.3.0 | 1,247, 1,257, 1,143 | 14,893, 6,812, 6,583 | 152, 227, 250 |
| Whole payloads | 1,300, 1,199, 1,192 | 14,723, 6,895, 6,570 | 149, 227, 250 |
| Pieces and strides | 1,388, 1,200, 1,148 | 13,773, 6,540, 6,287 | 149, 217, 234 |
| Those, and a reader that syncs, polls and spins | 1,427, 1,300, 1,227 | 12,817, 6,601, 6,282 | 153, 203, 231 |

So large writes gain 5% there. Strides cost the many writers up to 6%, and were then used only for a payload of 256 KiB or more. That was not timed again.
A lone small write is no nearer its floor than before. [The write path](write-path.md) has where its time goes.

## Why pieces and strides were deleted
They gained 5% on a lone large write, a fifth on a limited link, and nothing on small writes. They cost 240 lines in the transport, the owner, the replica and the volume, just before the write path was to be redesigned. Release 0.5.0, which is 8371325a, is the last that has them.

Owners of 0.5.0 still send pieces during a rolling upgrade, and nothing can tell them not to. They ignore a piece's refusal, and send a refused batch again in full. So a replica keeps only the field that says that a payload is left out, and refuses such a batch.
With that field deleted too, it would have stored the record without its payload, and acknowledged it. `journal.TestABatchOfTheLastReleaseThatLacksAPayloadIsRefused` fails in just that way without the refusal.

Three real nodes of 0.5.0, in zones 1 ms apart, were upgraded one at a time. One writer and then eight made writes of 1 MiB at each stage. All nodes were then killed, and started as the new release on the same journals. All 192 files were right, in both of two runs, and the second counted 159 refusals.

| Nodes of the new release | A lone write's median, ms | Eight writers, MiB/s | The slowest write, ms |
| --- | --- | --- | --- |
| None | 20, 19 | 79, 87 | 155, 106 |
| One | 19, 10 | 70, 95 | 183, 175 |
| Two | 14, 18 | 88, 84 | 172, 156 |
| All | 12, 12 | 108, 112 | 139, 142 |

Those ran on four cores of a busy machine, so they show only that the refusals stall nothing.
