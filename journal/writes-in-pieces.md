# Large writes in pieces, and a thread for each volume

## The problem
A write of 1 MiB crossed to its owner, then to the replicas, then into the page cache, and then to the disk, and each step waited for the whole of the last. A lone write of 8 KB took 2.7 times
as long as in a bare program with the same messages and syncs. That program gained most from pieces, and from one thread that both polls and syncs.

## Pieces
The owner now passes a payload on as it arrives, and the record follows without it. Replicas keep the pieces in memory. Writing them to the disk at once would overlap one more step, but would change the journal's format.
Instead a volume writes 256 KiB at a time, and starts the disk on each with `sync_file_range`. Splitting a write into several changes in the client would need neither, but readers could then see half of it.

## One thread that polls and syncs
Commit 04ee1edb lets a replica's reading goroutine sync an idle volume by itself, and then wait for the next batch in `poll`, past Go's poller. It was removed in cfac9575, since it gained nothing, and a hung disk would stop
its connection from being read. Its option to spin was not measured, for want of idle cores.

## Figures
Clusters of three nodes took turns on four cores of a busy machine, with one disk. These are medians of 9 turns through a mount, in µs, with the range. The last column has 7 turns.

| | 8 KB | 1 MiB | 1 MiB, `--link-speed 120MiB` |
| --- | --- | --- | --- |
| The bare program | 185 (176 to 231) | | |
| Whole payloads | 530 (479 to 714) | 5,399 (4,905 to 6,335) | 30,130 (29,090 to 31,449) |
| Pieces | 530 (504 to 749) | 5,288 (4,581 to 7,753) | |
| Pieces and strides, which are kept | 547 (503 to 713) | 5,090 (4,393 to 5,896) | 23,754 (23,070 to 25,584) |
| The reader syncs | 538 (503 to 720) | | |
| The reader syncs and polls | 567 (501 to 694) | | |

Pieces save a fifth where the link is the limit. On four shared cores the steps have nowhere to overlap, and the gain is within the noise. They have not been timed on a quiet machine with many cores.
A lone small write is no nearer its floor than before. [The write path](write-path.md) has where its time goes.
