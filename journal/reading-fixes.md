# Five small fixes to reads

Each was measured by itself, with old and new taking turns. Three nodes with journals in memory, their mounts and the load shared four cores of a Xeon virtual machine with Linux 7.3. Other work kept its 32 cores busy, at a load of 40 to 100. So rates are low and noisy, and processor time says more. Nothing was run on an idle machine, or beside MooseFS.

## A `stat` below a changing folder

The kernel asks for a changing folder's attributes at each walk. The mount answered that from the access lease only for calls that never show attributes, so each `stat` below the folder asked its owner.
Now any request whose caller's kernel stack is in `link_path_walk` gets that answer. A trial listed the calls of the `stat` family, but the stack alone decides, and also covers `getxattr` and the rest. A worker of io_uring, and any caller of a mount without root, still ask the owner.

These are `job-starts` a second, zoned, with four threads.

| | Quiet | Beside 20 `mkdir`s a second | Its slowest start, s |
| --- | --- | --- | --- |
| Before | 4.7, 6.3, 3.9 | 1.4, 1.4, 0.4 | 7.0, 8.7, 22.3 |
| After | 6.4, 8.4, 1.4 | 3.6, 6.1, 1.3 | 1.4, 0.8, 3.3 |

Starts keep 56, 72 and 89% of their quiet rate, where they kept 30, 22 and 9%. Builds disturbed the third runs badly, so the aim of 70% is not shown to hold steadily. The flat network was not measured.
A `stat` of a folder whose attributes are not cached now pays for one or two looks at the stack, beside its round trip. That was not timed.
A test asks about the folder itself in 29 ways while another thread walks through it, and fails if every request counts as a step.

## A listing cancelled the invitation to read from the log

A listing invites nobody, and its client then kept the inode without the invitation. Now a listing leaves out a fresh file of 256 KiB or more while the lister could still be one of its first readers. A crowd that comes later gets the inode as before, and sends no extra message.
Inviting the lister to every file would have given all places to the first two who list the folder. Inviting without taking a place would send a crowd to the log. Neither was built.

| Frames of 20 MiB after `ls -l`, flat, four runs | MiB/s | The nodes' seconds a GiB |
| --- | --- | --- |
| Before | 320, 403, 322, 522 | 4.8, 4.4, 4.7, 4.0 |
| After | 442, 601, 482, 500 | 2.7, 2.5, 2.9, 2.2 |

It costs the first two who run `ls -l` a round trip for each such file, and they take its places without reading it. Both were already so for frames on other shards.

**A wrong turn.** With a new cluster for each run, the fix seemed to lose: 206 to 260 MiB/s against 223 to 478. But there the same code differed by a factor of three between clusters, probably because new memory is dear on this machine, and nothing forced a listing. The table is from one cluster, whose build left the fix out for files of 21 MiB, and whose bucket was paused so that the frames stayed fresh.

## Small reads fetched a fresh frame twice

A first read under 64 KiB made a cache node take the whole chunk from the log, and the reader then took the rest itself. These are frames of 4 MiB, read by four threads in that same cluster.

| | Reads of 32 KiB, MiB/s | The nodes' seconds a GiB | Reads of 4 KiB, MiB/s | The nodes' seconds a GiB |
| --- | --- | --- | --- | --- |
| Before | 200, 191, 236, 247 | 5.8 to 8.3 | 86, 115, 115, 126 | 8.0 to 11.5 |
| Any read at a window's start fetches that megabyte | 238, 253, 316, 434 | 2.2 to 3.8 | 115, 143, 168, 178 | 3.5 to 4.8 |
| **Reads in order go to the log, and fetch whole windows past 16 KiB** | 336, 303, 289, 342 | 2.6 to 3.8 | 158, 139, 195, 164 | 3.8 to 7.0 |

The second is as quick, but fetches a megabyte for each texture's header. The third fetches no more for a tile, or for a header of up to 16 KiB or in one read. A longer header in several reads costs a file's first two readers a megabyte.

Sending reads in order to the log without rounding them up came first, and lost for reads of 4 KiB: 17 to 24 seconds a GiB against 9 to 15, in other clusters. The log reads a whole record for each.
Counting files that are read in small pieces as the mount's streams gave 241 to 357 MiB/s there against 174 to 291, which is within the noise, and was left out. So was an earlier rise of the read-ahead.

## Eight first readers in place of two

A trial gained 4 to 30% on `fresh-frames`. It was not taken, since what it costs the link of an owner, or of the replica in the readers' zone, has not been measured. That node would send a new file up to eight times, and read its records as often. It has [since been taken](streams.md).

## Cold files

These are seconds for 128 MiB that only the bucket has, with its delay of 50 to 200 ms, flat.

| [Beside appends](bugs/G11-appends-slow-a-cold-reader.md) | Quiet | An append every 0.2 s | Every 0.01 s |
| --- | --- | --- | --- |
| Before | 1.1, 1.5, 1.0 | 6.2, 5.7, 6.1 | 8.1, 9.5, 8.2 |
| After | 1.1, 0.8, 1.0 | 2.2, 1.8, 1.9 | 2.3, 2.1, 2.1 |

What remains is probably the round trip for each read, which a file without a lease needs. Only loading chunks ahead, and leaving the bytes to the owner, was not built: the owner fetches and checks a whole chunk for each read.

| [Out of order](bugs/G10-cold-reads-out-of-order.md) | Forwards | Backwards | 32 KiB of each MiB | Mapped, in no order |
| --- | --- | --- | --- | --- |
| Before | 1.2, 1.2, 1.5 | 5.5, 6.6, 6.3 | 4.6, 5.0, 4.3 | 4.6, 4.8, 4.5 |
| After | 1.1, 1.2, 1.3 | 2.3, 2.2, 2.3 | 0.8, 0.9, 0.8 | 2.1, 1.4, 1.2 |

The nodes load, and the client fetches only what it reads, so a backward reader still pays a round trip for each read. A wrong guess costs the nodes up to four chunks for each that a strided reader has entered, or the rest of a file of up to 256 MiB. A warm file sends no extra message, unless a read has waited 30 ms.
