# Saving on close

## The problem

A renderer writes its frame in pieces of 8 KiB, and under promise 1 each waits for a round trip between zones and a sync. With zones 1 ms apart, 16 MiB took 4.5 s. No design can shorten that while each `write` is durable.
[`--save-on-close`](../docs/reference/save-on-close.md) gives up just that, and keeps promise 2.

## The design

| Question | Choice | Passed over |
| --- | --- | --- |
| How do other workers see a write that has returned? | The mount holds the file's write lease, marked so that the owner also recalls it for a `stat` or for a lease on the size. Look-ups and listings leave the inode out | A check in the reader's client. A mount of 0.3.0 may still talk to the cluster, and would skip it |
| What of a mount that has the file open already? | Its kernel uses the size without asking. So the owner says whether anybody else holds the size, once the lease is visible, and the writer then waits as usual | Revoking those leases. Their holders take them again at once |
| How does the writer's own mount see it? | Each call that looks at the file waits for the writes before it. Only the size is kept ahead, since the kernel has raised its own | Reading from the unsaved bytes. That would be a second read path, for programs that are rare |
| Where are the bytes? | In the memory that the keeper holds for write-backs. One word has a run's length and its last request, so a replayed append is not made twice | The kernel's write-back cache. No lease bounds it, and it writes pages in any order |
| What keeps the order? | Each run has a number, and names the run before it. The inode keeps the last number, so a successor can send all again | Tickets alone. They make a change once, but order nothing |
| When is the lease taken? | At a file's third write. If a lease covered fewer than 16 writes, twice as many wait before the next | At the create. The lease and its close are two commits, which a small file would never win back |

The owner could mark a file as short whenever it breaks such a lease, so that no worker could publish it. But it cannot know whether anything was unsent. A job that was only idle during a cut would close its file with no error, and its rename would then fail.

## What each part gains

Three nodes and two mounts ran on four shared cores, with `--zone-round-trip 1ms --local-round-trip 200us`. The first two rows had their journals on a disk, and ran once. The others used memory, and took turns twice.

| Seconds | 16 MiB in 8 KiB writes | 512 writes with gaps between them | `cp` of 128 MiB |
| --- | --- | --- | --- |
| 0.3.0 | 4.5 | 1.24 | 2.97 |
| Without the option | 5.3 | 1.32 | 1.11 |
| With it, four runs in flight, and a refusal of each that comes out of turn | 0.14, 0.17 | 0.86, 1.00 | 0.83, 1.11 |
| Eight in flight, and the owner lets a run wait for its turn | 0.16, 0.17 | 0.20, 0.23 | 0.58, 0.58 |

On a quiet machine of 32 cores, with six nodes, 8 MiB in such writes took 157 to 162 ms with the option, and 2,584 to 2,761 ms without. `cp` took 364 to 380 ms, against 1,007 to 1,085. Each ran three times.

Joining adjacent writes gives nearly all of a frame's gain. A write is sent at once if none is in flight, and otherwise joins the next run.

The first guess was that runs would seldom overtake each other, since they share a connection. But the pipeline gained almost nothing. Each run is sent by a goroutine of its own, and Go starts the newest first.
The owner now holds an early run for up to 100 ms. It may not wait for ever, since the earlier run could need the memory that the later one holds. After that it refuses, and the mount sends the run again.

## Checks

`shoal check save-on-close` runs the history checker through the servers' faults, and through crashes and restarts of the mounts. Its usual files are open on every mount, and so would never get the lease.
Each client therefore also writes new files in bursts, and the others look at them just after a write has returned.

A run of 100 s passed, with 16 faults and 383,479 calls. With owners that did not recall for a `stat`, a run of 3 s found dozens of histories that no order explains.

## Details as of 0.6.0

**Unsaved writes.** With `--save-on-close` a mount takes a write lease that even another client's `stat` recalls. If nobody else holds the file's size, it then answers writes once they are in memory that the keeper holds.
It joins adjacent ones into numbered runs, and the owner makes those once each and in order (`frontend/mount/saver.go`).
