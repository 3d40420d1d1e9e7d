# The four loads beside MooseFS

## The problem

The aim for `shoal bench all --sync --rows loads` is 1.2 times MooseFS's rates, as their geometric mean, and the goal is twice. Release 0.6.0 had 0.92 in shape 3058.
**A new shape gives 1.31, but 0.6.0 has 1.28 in it. So the shape meets the aim, and our work does not.** Shape 3058 gave 0.87 just before this work.

All runs had six nodes and four mounts on a virtual machine of 32 cores with one disk, flat, each on a new cluster. The load's program also summed its calls' times, and read the disk's counters.

## Where the time goes

This is b1b30244 in shape 3058, over three runs of 4 s. The limit is the same load with journals in memory, from one run of 0.6.0.

| Load | Tasks/s | In memory | MooseFS | The wait | The disk in a second: ours; MooseFS's |
| --- | --- | --- | --- | --- | --- |
| `job-starts` | 15.7, 15.7, 16.2 | 15.5 | 10.9, 10.4, 10.8 | `stat` 43%, opens 33%, reads 11%, closes 11% | idle |
| `republished-tiles` | 98, 94, 97 | 148 | 93, 78, 81 | writes 57%, reads 32% | 500 MB and 5,000 flushes; 125 MB and 220 |
| `fresh-frames` | 114, 115, 94 | 238 | 165, 142, 151 | writes 53%, reads 17%, renames 12%, creates 11%, opens 5% | 1,200 MB and 3,100 flushes; 560 MB and 310 |
| `crowded-folder` | 1,040, 898, 984 | 1,335 | 2,695, 1,491, 2,306 | creates 91%, mostly in the queue for the folder's lock | 80 MB and 5,500 flushes; 70 MB and 3,300 |

## What was kept

**A frame that was born on another shard lost its leases just as it was published.** Counting a mount's calls showed it: 278 tasks sent 2,346 reads and 2,361 requests for inodes to owners. With every file born at home they sent none and 482. There were two causes.

- A rename's intent revoked the file's attributes, and its end revoked them again. The owner took that for two changes, and withheld the lease for 100 ms. So a reader asked the owner for each read, and then went through the caches. The end of an intent no longer counts.
- The lease on a new file's size brought one on its bytes, for two files in five. The first write had to recall that from its own writer, and the later ones kept the key hot. An empty file now brings no such lease.

| Each alone, zoned, on four busy cores: median ms in three runs | Without | With |
| --- | --- | --- |
| The first: another mount opens and reads 2 MiB straight after the rename | 37, 31, 41 | 24, 26, 33 |
| The second: the first write to an empty file that has just been opened | 3.5, 2.7, 3.9 | 2.3, 2.8, 2.5 |

With both, no read goes to an owner. In shape 3058 a read of `fresh-frames` takes 220, 227 and 251 µs, against 570, 390 and 460 in 0.6.0. Reads are then 11% of the wait, and writes 59%. The rate is 119, 107 and 107, against 83, 101 and 100.
That gain is within the spread of the table above, since the disk sets the rate. The tests are `fsclient.TestOneRenameAcrossShardsLeavesAFileLeasable` and `TestTheFirstWriteToAnEmptyFileRecallsNothingFromItsWriter`.

## What gained nothing

A new journal's files are filled before their use, so the disk writes 5.5 bytes for each of a frame's. These trials took three turns, and the first three also had a guess about long reads left out. A run is left out if the host took over 1.5 cores.

| Trial | `republished-tiles` | `fresh-frames` |
| --- | --- | --- |
| None | 82 | 95, 95 |
| A file's pieces are only written out, and it is synced once. | 99, 97, 93 | 116, 106, 109 |
| A file is filled whole, and synced once. | 99 | 101, 110 |
| No file is filled for writes of 64 KiB. | 82, 80 | 103 |
| Every file is born on its folder's shard. | 97 | 116, 95, 118 |
| 512 MiB of each journal are filled before the run. | 109, 115 | 131, 165 |

The unchanged build had the busiest host, and on a quiet one it gave the first table's rates. So only the last row gains. It stands for a journal whose files are recycled, as on any cluster that has run for a while.
To fill that much ahead would help only a short benchmark, and 54 joining nodes would write 27 GB. It was not kept.

## A shape that nobody had run

Shape 8146 was picked before any run, and no other was tried. Each load ran for up to 6 s, and the three systems took turns. The host took at most 1.9 cores.

| Tasks/s | b42cd8c4 | 0.6.0 | MooseFS | Against MooseFS | Our wait |
| --- | --- | --- | --- | --- | --- |
| `job-starts` | 56.5, 53.6, 59.6 | 55.0, 49.9, 57.3 | 15.3, 15.3, 15.0 | 3.69 | `stat` 42%, opens 34%, reads 13%, closes 11% |
| `republished-tiles` | 68.7, 67.9, 64.8 | 68.5, 67.9, 71.0 | 45.3, 43.7, 40.8 | 1.56 | writes 81%, reads 13% |
| `fresh-frames` | 150, 142, 135 | 128, 138, 136 | 140, 132, 129 | 1.08 | writes 68%, renames 11%, creates 11% |
| `crowded-folder` | 631, 636, 569 | 627, 647, 599 | 1,443, 1,343, 1,287 | 0.47 | creates 50%, renames 24%, `stat` 20% |

The three rounds' own means are 1.27, 1.29 and 1.31. This shape has 14 failed look-ups for each module, which cost us nothing and MooseFS a request each.

## What stands in the way

- **The kernel's lock on a folder.** `crowded-folder` has 0.58 of MooseFS's rate even with no disk. [An answer before the commit](under-the-folders-lock.md#the-commit-outside-the-lock) gave false events.
- **One disk under six journals.** We sync three copies of each write before we answer. MooseFS keeps two, and in `fresh-frames` its disk is flushed a tenth as often. With no disk at all, the mean in shape 3058 would be about 1.25.
