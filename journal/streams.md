# Long reads: lanes, buffers and fresh frames

## The problem
One stream and eight both stopped near 1 GB/s, because one goroutine opens all that a connection carries. A fresh frame cost its replica a buffer and a turn on another goroutine for each record.

## The design
- **Long reads are spread over up to eight connections to a node** (`cache/readlanes.go`). A client earns each by reading 12 MiB from that node at 1 Gbit/s or more, without a rest of 2 s. So a full link, which is [shared by connection](several-connections.md), gets no more of them, and neither does a worker that reads a frame now and then.
- **A whole window's buffer is counted and reused** (`fsclient/holds.go`). An earlier trial mapped its own memory, which leaked at each error. These buffers are the collector's, so a hold that is never released costs nothing. Mappings rely on that. A mount with a disk cache reuses none.
- **An owner and a replica copy fresh bytes alike,** through two pooled buffers, with one turn for 32 records.
- **A file has eight first readers,** not two. Each costs the log's node a copy and a checksum more than it would cost a cache node, and filling a cache node costs about eight of those (reasoned).

## Figures
The machine and the node are as in [the cache disk's entry](direct-cache-reads.md). One mount read 1.5 GiB from one node, or 20 fresh frames of 20 MiB from three. MooseFS had three chunk servers, and was read with `O_DIRECT`.
Cells are MiB/s in three alternating runs. "After" had five connections, which it shared with writes and took at once.

| | Before (57720707) | After | MooseFS | The final lanes, one quiet run |
| --- | --- | --- | --- | --- |
| Memory, one stream | 974, 982, 928 | 2,157, 2,229, 2,167 | 823, 842, 883 | 2,366 |
| Memory, eight | 966, 993, 835 | 3,618, 3,306, 3,819 | 3,253, 3,357, 2,760 | 5,788 |
| Disk, one | 809, 798, 793 | 1,849, 1,788, 1,613 | 830, 803, 722 | 1,710 |
| Disk, eight | 889, 863, 851 | 2,813, 2,754, 2,593 | 2,472, 2,476, 2,463 | 2,865 |
| Fresh, one | 596, 714, 577 | 1,412, 1,316, 1,268 | 772, 738, 679 | 1,448 |
| Fresh, eight | 377, 961, 874 | 3,002, 2,773, 2,666 | 2,346, 2,532, 1,990 | 2,944 |

The last column's other two runs lost much CPU to the host, and gave 1,493 and 2,138, 2,957 and 5,692, 1,619 and 1,498, 2,646 and 2,464, 1,290 and 820, and 2,882 and 1,617.

From memory, one stream without the lanes ran at 937, 1,040 and 1,014. Without reused buffers it ran at 2,005, 2,043 and 1,934, and cost the mount 1.6 CPU-seconds a GiB in place of 1.36.
The lanes cost a node about 0.2 CPU-seconds a GiB more. The two changes to fresh reads were not timed apart, and no figure here is zoned.

Eight streams from the disk did not gain from eight lanes, so the virtual disk or the 16 reads in it are probably their limit.

## Whole tasks
These are tasks a second of `fresh-frames --sync`, on six nodes. Only the third run was quiet.

| | Before | After | MooseFS |
| --- | --- | --- | --- |
| 4 mounts | 7.9, 24.1, 39.4 | 35.6, 43.8, 45.8 | 26.0, 24.0, 47.7 |
| 12 mounts | 14.5, 23.5, 37.6 | 30.4, 37.7, 45.5 | 16.6, 35.9, 46.7 |

The aim was 1.2 times MooseFS, and the quiet run has 0.96. "After" has other changes too, such as one sync for a write. A profile of all processes was flat, with under a tenth in the nodes' reading of the log.
At the rate of one stream, a task's three frames take 10 of its 340 ms. So its 61 writes in a row, each of them a commit, are probably what is left.

72 fresh frames of 12 MiB played at 28, 45 and 69 a second, on another mount than their writer's, in the first seconds of a render night. That night finished only 0.2 to 2.4 of its 4 tasks a second.
