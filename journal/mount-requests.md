# Trimming a request, and the first touch

In release 0.3.0 the mounts of a render night used more processor time than all the nodes. Profiles gave two causes. A warm tile spent 48% of its time in `/proc`,
and with 64 threads each look-up, open and release queued for one lock.

## A request

| change | what it gained by itself, in a trial on a busy machine |
| --- | --- |
| Look for a reader's mappings of another mount only if that one allows stores. | A tile fell from 39 to 29 µs. |
| Read first, look at the caller once, and not at all after a short read. | It fell further, to 26 µs. |
| Count a look-up under a shared lock. | 64 threads made 267,000 `stat` calls a second, against 98,000. |
| Keep handles, open files and readers in striped tables. | This was not timed apart. |

A mount says that it allows no stores by the option `dirsync`, which means nothing to FUSE. A neighbour reads the table of mounts anyway, and one of 0.3.0 lacks the option, and so counts as storing.

These were passed over. No look at all gave 23 µs, but split reads tear. No FLUSH saved a fifth of an open, a read and a close, but locks would outlast their close.
One spinning worker cut `stat` from 22 to 15 µs, and cost seven computing readers 13%.

## The first touch

A trace of `import numpy` on a new mount showed 220 look-ups that waited for an owner, and 95 MB fetched. Most of those bytes were a surprise. The kernel reads a megabyte around each fault
in a library, which the client took for a sequence, and read 24 times as much ahead.

| change | what it gained |
| --- | --- |
| Read ahead of a kernel's fills only after 6 MiB in sequence. | The import fetched 43 MB, small files included. Cutting the kernel's own read-ahead to 256 KiB gave 29 MB, but no clear gain in time, and would slow streams. |
| List an immutable folder with its inodes at the first miss, and its subfolders ahead. | Its look-ups that waited fell from 220 to 59. |
| List a settled ordinary folder with its inodes at the second miss. | A folder of 20 modules takes two requests. |
| Fetch a folder's small files of one extension once two have been opened. | Together with the first change, reads that waited fell from 224 to 121. |

The small files' bytes come side by side, with a message each. Sending them with the listing was not built: the owner does not have them, and two thirds would cross a zone on the way.

## Figures

Release 0.3.0 and this work ran in turn, three times, on a virtual machine of 32 cores that ran nothing else. The new side also has backing files, and the release's other changes so far.
The calls are on files of 16 MiB, six folders deep, on three nodes with two mounts. The floor is a FUSE server in C that answers from memory. Each figure is the median of the three runs.

| | the floor | 0.3.0 | ordinary | [immutable](immutable.md) |
| --- | --- | --- | --- | --- |
| `stat`, µs | 21 | 43 | 43 | 2.5 |
| a warm tile of 10 KB, µs | 22 | 67 | 42 | 1.1 |
| open, read and close, µs | 104 | 228 | 275 | 53 |
| thousands of `stat` calls a second, 64 threads | 400 | 58 | 254 | 9,050 |
| thousands of tiles a second | 396 | 57 | 229 | 8,540 |
| thousands of opens a second | 82 | 16 | 33 | 165 |
| render night, tasks per processor-second | | 0.87 | 0.81 | 1.48 |
| the same, each run | | 0.85, 0.87, 0.90 | 0.82, 0.79, 0.81 | 1.48, 1.50, 1.42 |
| render night, a task's median wait, s | | 1.75 | 1.98 | 0.58 |

Render night ran as `shoal bench render-night --seed 1 --peak 0 --warm-up 8s --duration 10s`, with about 170 tasks and small frames, and held its gates.

**An ordinary night is no faster than in 0.3.0.** It is mostly failed look-ups and opens, and a lone look-up gained nothing. Backing files add 80 µs to an open: a mount without them took 194 µs, and made 55,000 a second.
An ordinary tile is 1.9 times the floor, where the aim was 1.25. With 64 threads, 78% of the mount's time for it is in four system calls: the reply 51%, the look 15%, the request 9% and the poll of the mounts 3%.
An immutable night still opens 200 mutable assets in each task, and the nodes take a third of its processor time.

## A second try

A task with 200 modules and 200 layers sends about 4,000 look-ups, 850 reads, and five requests for each of its 410 opens. Two of the five are the backing file's.
On the 32 cores, **56% of the mounts' time was the kernel putting workers to sleep, waking callers, and spinning on locks.** The collector took 0.1% and allocation 1.6%, so its settings cannot help.

The first two trials were switched on and off every 370 ms within one night, which cancels the machine's noise.

| a mount's µs for a request | 4 cores | 32 cores |
| --- | --- | --- |
| five idle workers | 25.7 | 58.8 |
| two, and more only after none was left waiting (kept) | 24.2 | 57.7 |
| five, and a timer slack of 2 ms for Go's monitor thread | 22.5 | 55.6 |
| both | 22.5 | 54.6 |

The slack was not kept. The threads that the monitor starts inherit it, so their short sleeps would grow too, and only the order of threads tells which one the monitor is.

A profile-guided build did 0.865 tasks per processor-second, where an ordinary one did 0.80 and 0.84 while being profiled, and 0.3.0 did 0.86. That is within the noise, and it slows every build, so it was not kept either.
An immutable night did 1.30. A further ordinary run did 0.72 while the host was short of processors. Small replies now go in one piece, and a look-up allocates less, which was not timed apart.

On four busy cores, with the release's other changes, three nights in turn with 0.3.0 did 1.10, 1.03 and 1.26 times its tasks per processor-second.

A lone tile took 36 µs in the guided build and 47 in the starved run, against the floor's 22 and 0.3.0's 64. On four cores it took 1.4 times the floor.

A first `import numpy` took as long as in 0.3.0 on four busy cores, and 0.68 of that if immutable. It still waits for 125 look-ups, 80 reads, 41 fills and 150 new backing files, for 52, 44, 49 and 27 ms.
One message for many small files would save none of those waits, since the files that are fetched ahead already come side by side. Fetching at a folder's first miss would save about 6% (reasoned),
but a scene that opens one file in each of many folders would then fetch thirty times as much. Neither was built.
