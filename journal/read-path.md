# The read path

## The problem
In the first comparison, a first read of another mount's file ran at 261 MiB/s against MooseFS's 685 to 802. A fresh
frame took 20 ms against 10, and in whole tasks a job's start took 228 ms, where alone it took 55.

Unless marked busy, figures are from otherwise idle 32-core virtual machines with Linux 6.18, with the commands of
[the page of benchmarks](../docs/internals/benchmarks.md). Each variant ran once or twice, so differences under a fifth mean little.

## Kept
- **A new file's first two readers read from its owner's log.** A fresh chunk had gone whole to a cache node before its
  first byte went on. The owner invites readers in the reply to their look-up, so a crowd sends it no extra message.
  Asking the owner first and being refused would have cost one for each client (reasoned). Tiles stay with the caches,
  since the owner reads a whole record for any part of it.
- **Flushed chunks leave for the caches before the PUT.** A reader who came between the commit and the push was sent to
  the bucket. Measured together with the above: `first-read` 530 -> 755 MiB/s, its slowest file 254 -> 119 ms, a fresh
  frame 22 -> 15 ms. The host was busier during the earlier run.
- **The kernel reads ahead 1 MiB,** for mounts made by root. At 128 KiB: 802 to 993 MiB/s. At 1 MiB: 1,259 to 1,525. At
  4 MiB: 747 and 1,156. On a busy machine with Linux 7.3 all three gave about 1,500, and the idea was nearly dropped.
- **Absent names on a quiet search path last 1.5 s in the kernel.** Refreshing 2,000 of them took over 300 ms of every
  500, with a mount's tasks queued behind one another. With 2 s for all names, a start in whole tasks fell from
  226-354 ms to 32, and the rate rose from 29-43 tasks a second to 55. But the timeout also bounds
  [the wait of two mounts for each other](kernel-caches.md#timeouts), which must fit beside a takeover. So only absent
  names under a listing get longer, and only for half as long as the mount has seen no change there and no term end. In
  such a directory that wait can once be 1.65 s (reasoned). The final runs had starts of 50 to 111 ms. A host that
  starts programs seldom gains nothing: it still pays a request for each name.
- **Five idle FUSE workers, not sixteen.** `first-stat` took 101 to 108 µs with two or five, and 121 to 130 with sixteen.

## No gain
| attempt | result |
| --- | --- |
| Direct reads, past the page cache (busy) | 54 ms for 64 MiB against 62, and the same for a frame |
| `GOGC=400` | `first-read` 880 MiB/s against 755; render night 25 tasks a second against 30 |
| `GOMAXPROCS=3`, not 8 | slower on reads, while the host was also busier |
| Journals of 2 GiB | `first-read` 376 and 611 MiB/s. Less is flushed early, so probably more comes from one owner |

## New memory
`first-read` then gave 595 to 655 MiB/s on other machines, half of the trials above. A trace showed READs that took 0.3 ms and came
3 ms apart: the kernel was allocating pages that the virtual machine had never touched. There, `dd` writes 512 MiB into `/dev/shm` at
0.4 GB/s the first time and 2.2 GB/s the second. The trials had run on used memory. Each byte took new memory twice, in the page cache and in the
client's, for a file that nobody would read again.

- **Streams pass by both caches** (`frontend/mount/streams.go`). A descriptor cannot become direct once it is open, so the mount must guess. It does
  so only for a process whose last large file in that directory was read once, in order, in pieces of about 256 KiB or more. The first
  4 MiB are fetched at the open. A file that is read again after all is fetched twice.
- **Their read-ahead stays at 16 MiB** until a read has waited 30 ms, as for the bucket. With the full read-ahead the mount still grew to 290 MB, and
  a new cluster's `first-read` was 643 to 682 MiB/s, against 173 to 630 through the caches.
- **Replies are written from the cache's own memory,** which saves a copy.

Reading every fresh file directly was the simpler rule, but a texture that has just been published would then cost 80 µs a tile for as long as it is open.

## Needless requests
- A rename's look-up took a lease on a file that lived on another shard. The rename revoked it, and the publisher's own mount then read
  that texture directly for 2 s.
- Files [keep a timeout](kernel-caches.md#timeouts) in a directory that is published into, and a first look-up gives attributes one.
- A directory that was refused a lease was not asked about again for 500 ms, longer than all of `first-stat`. The wait now starts at 100 ms, and doubles.

All of these together, in three alternated runs of each on a 32-core virtual machine with Linux 7.3. Other tenants slowed the second pair.
The short read-ahead was not measured by itself.

| | before | after |
| --- | --- | --- |
| `first-read`, MiB/s | 174, 557, 620 | 805, 722, 804 |
| the same again at once | 174, 1,199, 660 | 1,294, 1,034, 1,683 |
| reading a fresh frame, median ms | 46, 15.5, 13.9 | 12.4, 12.0, 8.9 |
| `first-stat`, µs | 112, 132, 124 | 87, 104, 95 |
| texture reads, tasks a second | 2,205, 365, 1,872 | 3,673, 1,711, 3,538 |

## Open
A stream's reader waits about 0.4 ms for the kernel to copy each MiB, and 3 to 15 ms for a file's first. A fresh frame is half that first wait: the
owner reads, sums and encrypts a whole MiB before the mount can decrypt, check and pass it on, while writers use the same disk and cores.

Not built: larger fetches for tiles, which would multiply what thousands of clients pull from large textures; small files sent with their look-up.

## Details as of 0.6.0

A sequential reader fetches up to 256 MiB ahead. If the file is larger than the client's cache, the reader drops what is
behind it, and may use three quarters of that cache. Otherwise it uses a third. A slow GET is sent a second time.
