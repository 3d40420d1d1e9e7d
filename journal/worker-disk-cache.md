# A cache on the worker's disk

## The problem

A worker renders many frames of one shot, and each reads the same textures. A mount kept 512 MiB, so each task fetched the whole shot again: 22 GB for a shot of 20 GB, read-ahead included.
The aim was that a second task fetches under 1%, also after a restart of the mount, and that no fault of the disk costs more than time.

Coherence needed no work. A chunk's name has the cluster's life, the inode and the version, and never changes its bytes. The cache sits below the memory cache, in `fsclient.Client.fetch`, where leases have already chosen the name.

## The layout

| Option | Verdict |
| --- | --- |
| The nodes' disk store, a log of whole chunks | Not built. A worker fetches tiles of 4 to 16 KiB, and a whole chunk for each would fetch 20 GB for the 2 GB of tiles below |
| That log, with a record for each fetched range | Not built. Read-ahead cuts the same bytes into other ranges in each task, so a look-up needs an index of intervals. A record for each block would need 50 million slots for 200 GB |
| One large file, with blocks placed by hash | Not built. It needs no index, but a stream becomes random writes of 4 KiB, and it cannot give space back to the jobs |
| **A sparse file for each chunk, with a sum for each block** | Chosen. The local file system is the index, a read opens its file by name, and a restart replays nothing |

A sum has 64 bits, and covers the file's name and the block's place. Zero means absent. So one check finds holes, torn writes, damage and swapped files alike, and nothing is ever synced.
The memory index serves only eviction, and is rebuilt by listing the folder while reads already hit.

Eviction takes the older of two random files. By reasoning, a strict order gives no hit at all to tasks that each read slightly more than fits. In the eviction test, blind choice missed eight hot chunks 33 to 38 times.
We learnt that figure by accident: under virtual time every use had the same instant, and the test failed.

## Dropping writes, or waiting for the disk

The usual cache drops what its disk cannot take at once. We built that and the opposite, which differ in one condition of `queue.add`.

Three nodes and a mount shared 32 AMD EPYC cores, with everything in the nodes' memory. Eight threads read 200 files of 100 MB of random bytes, and each pass had a new mount. The designs took turns three times, and all passes gave the same checksum.

| Whole files, three runs each | Dropping | **Waiting** |
| --- | --- | --- |
| Without a cache, s | 8.1, 9.0, 8.6 | 9.4, 8.2, 10.2 |
| The first task, s | 9.9, 8.8, 8.0 | 9.4, 9.1, 9.7 |
| The second task, s | 7.6, 3.3, 3.2 | 3.1, 3.1, 3.3 |
| **What the second fetched, MB** | 17,099, 2,188, 2,891 | **0, 0, 0** |

Dropping missed the aim by ten times even when the disk kept up on average, since read-ahead arrives in bursts of more than the queue's 16 MiB. Waiting cost nothing that shows through the noise on this disk.
On a disk that is slower than the network it does slow the first read, and the reference says so. An adder that has waited half a second turns the queue to dropping until it is empty, so a hung disk costs one wait.

| With waiting, medians, s | No cache | First task | Second task | Second, with the disk's pages dropped |
| --- | --- | --- | --- | --- |
| 20 GB of whole files | 9.4 | 9.4 | 3.1 | 6.0 |
| 200,000 tiles, in another order each time | 15.8 | 16.9 | 6.3 | 10.5 |
| 20,000 files of 1 to 16 KB | 5.4 | 5.5 | 4.4 | 4.7 |

Every second task fetched 0 MB. Small files gain little, since their time goes to look-ups and opens: the cache is 8% of the mount's profile there.

## Traps

- **Rounding out.** After sixteen tiles in one MiB, the client fetches 64 KiB around each further one. A second task with another order would round other tiles out, and fetch bytes that nobody reads. So tiles that came from the disk do not count towards the sixteen.
- **A hung disk outlives the process.** With the disk frozen by `fsfreeze`, a thread of the old serving process cannot end, and it keeps the folder's lock. So reading needs no lock, and a successor takes it when it can.
  Through a freeze, a planned restart and a SIGKILL, 200 MB were compared in 0.6 to 1.2 s each time, against 0.6 s before.
- **A shared scratch folder.** The sums stop accidents, and not a user who can write files. So the cache has a folder of its own inside, holds it open, and refuses one that another user could have made.
