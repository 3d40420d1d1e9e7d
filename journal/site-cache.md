# The site cache

## The problem

Two workstations of one office each pulled the same frames over the same long link. At 100 MB/s, that link carries eight 2K frames a second, for the whole office.

## Options

| Option | Why not |
| --- | --- |
| A spot node in the office | It is a member, with a node's credential and the bucket's keys, and workers would be sent to it. |
| A proxy for names and leases too | It would have to relay revocations, and its death would stall the farm's writers. [Fetching ahead](fetching-ahead.md) removed most of the need. |
| An `fsclient.Client` that serves its own windows | It would share the most code. But those windows trust a chunk's length, which here comes from a caller, and a wrong one breaks their alignment. It would also send heartbeats. |
| The nodes' `cache-read` towards the mounts | That deals in blocks of 16 KiB with the packs' checksums, which `diskcache` does not keep. It also does not know a chunk's length, or that it is fresh. |
| **A server of ranges, on `diskcache`, with the nodes' `cache.Reader` behind it** | Chosen. It shares the disk format, the reader and the watchdog. |

Only the chosen one was built.

## Decisions

- **Pieces of 256 KiB** cross the link, each once, however many wait. A second miss in a chunk fetches the rest, since 4 MiB take 42 ms and another miss 70. A mount's guesses at the next frames go to the cache in place of the nodes.
- **The last 64 MiB stay in memory.** `diskcache` writes in the background, so a piece would otherwise be missed, and fetched again, on its way to the disk.
- **The cache knows no rule of access.** It asks a node with `may-serve`, which applies that node's own lists and its check of projects. A copy of the lists would have needed a proof of freshness all the same.
  An answer counts for 3 s, and is renewed through a random node while it is in use. An answer about a project's file is not kept, since a file can leave its project and then be written.
- **A mount uses connections of its own,** with a new secret. Its greeting to a node carries the secret that makes it that client, and a cache could have used that to give up the mount's locks.
- **Any credential that reaches the mount's files may serve it.** To demand a client's would have put a credential that can write on the cache. The price is that the holder of a read-only one, who also takes over the cache's address, could send wrong bytes. A role for caches [has since closed that](bugs/W117-a-read-only-credential-can-pose-as-a-cache.md).
- **No program waits to learn whether a failed cache is back.** A timed penalty would have cost a cut-off cache's mounts 3 s at each end of it. A copy of a read goes there in the background instead.
- **What the office writes is not kept.** A writer does not learn its chunks' names, and the owner merges writes into them. Fetching them back after a close would double the traffic for files that nobody there reads.

## Results

These were taken with `shoal dev up --office 2`, at 70 ms and 100 MB/s. The nodes, the cache, the mounts and the program shared three cores of a machine whose load was 120 to 220, so the times are high. [Fetching ahead](fetching-ahead.md) describes the first two programs.

| Work | First workstation, empty cache | Second workstation |
| --- | --- | --- |
| The import of SciPy | 8.6 to 11.9 s, and 263 MB over the link | 5.5 s, and 3 MB |
| The stage | 1.7 to 2.5 s, and 13 MB | 1.3 to 1.6 s, and 1 MB |
| 48 frames of 2K DPX, 8.8 MB each, read in order | 8 frames a second, and 426 MB | 42 frames a second, and under 1 MB |
| 48 frames of 12.7 MB | 6 frames a second | 18 to 20, where a mount beside the cluster had 9 to 15 |

`shoal check watch` passed on the office's mounts, with 104,796 calls in 94 s. Meanwhile the cache was killed twice, paused, cut off, damaged and wiped, and the cluster went from 3 nodes to 6 and back. The longest stall was 3.4 s.

## Thin links, slow caches and full disks

A tester, a model, put real TCP through a link that queues and drops, which the local cluster's does not.

| Finding | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 31 MB through a sound cache at 20 Mbit/s | It fetched 24 MB ahead, which is 10 s of that link, and mounts gave up after 6. | It reads ahead by what the link delivers, as a client does. While other pieces arrive, it tells a waiting mount each second to ask again. | 46 s and 108 MB | 14 s and 32 MB |
| The same without a cache | A node counted as silent after 150 ms, which is less than that round trip with its queue. | A far reader waits 1.5 s more. | 26 s and 50 MB | 16 s and 34 MB |
| 18 MB from a cache behind 8 Mbit/s | Only a read of over 6 s counted against it. | A mount times both ways (`pace.go`), less what the cache has waited for the nodes. | 20 s | 4 s, and 1.8 s without a cache |
| `warm --via` succeeded with a full disk. | A load ended once the bytes were in memory. | It waits for the disk, and at the end asks for each chunk again, since a tree may also evict itself. | | |

One limit on the time could not serve both of the first and the third: a thin link needs a longer one, and a slow cache a shorter.
The price is that a far reader waits 1.7 s for a frozen node, and that a cache which is slow, but quicker than the link, is passed by for some megabytes every five minutes.
A cache whose own way to the cluster is slower than its mounts' is not passed by.

## What stands in the way

A node [suspends](half-working-machines.md) a holder whose confirmations take over 100 ms, once those add up to 3.5 s. A mount takes a lease on an open file or folder again before it confirms, so at 70 ms it needs 140.
A test that changed an office's open files and folders from the farm was suspended after 9 to 14 rounds, and each opening then took 1.2 s in place of 0.2. That protects the farm, as it should. But a holder that is only far could keep its leases on what nobody changes, and does not yet.

## A chunk that is only partly there

`TestWarmingCountsOnlyWhatHasStayed` once counted 17 MiB in a cache of 16. Warming asked only whether the cache had some of each chunk, and one that is evicted while it is loaded comes back with only its later pieces.
The cache now reads the whole chunk to answer. That costs one more pass over its own disk for each warming, which was not timed.
