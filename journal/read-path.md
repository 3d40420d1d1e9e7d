# The read path

## The problem
In the first comparison, a first read of another mount's file ran at 261 MiB/s against MooseFS's 685 to 802. A fresh
frame took 20 ms against 10, and in whole tasks a job's start took 228 ms, where alone it took 55.

Unless marked busy, figures are from otherwise idle 32-core virtual machines with Linux 6.18, with the commands of
[the performance page](../docs/performance.md). Each variant ran once or twice, so differences under a fifth mean little.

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

## Open
The final table's `first-read` is 595 to 655 MiB/s, half of the trials above. It ran on another machine, on a later
commit, after other workloads, and with the read-ahead set by the mount and not by hand. The cause was not traced.

Not built: larger fetches for tiles, which would multiply what thousands of clients pull from large textures; small
files sent with their look-up; leases granted in the result of a create; spinning for FUSE requests; FUSE over io_uring.
