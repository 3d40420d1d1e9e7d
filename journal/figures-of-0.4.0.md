# Figures of release 0.4.0

Release 0.4.0 is eeab5a3f. The later commits that this page names are in the history only as one, e2f03edb.

These are all the runs on one machine behind [the summary](#the-summary-with-its-commands), which has the commands. Each batch had a fresh virtual machine of 32 EPYC cores and 128 GiB, with Linux 6.18 and 79 GB free on ext4.
Each run had a new cluster. "Host" is how many processor-seconds the machine waited for its host. No run failed a gate.

## One load for three versions

Each version's own render night is a different job. The first deletes its frames at once and starts no Python, and the later ones size their frames by the free disk.
So the new program made the load for all three. It can resize a local cluster of 0.3.0, which keeps its own copy of the old program.
It cannot ask the first version for its status. There it ran with `--mount` and `--share 0/1`, a script called the old `shoal dev scale`, and the tasks' records were cut into windows by the usual rule.
Those windows do not wait for warm caches, and only the whole machine's CPU is known.

## Render night

Times are in seconds, and each triple is steady, growing and shrinking. The rows are in the order in which they ran.

### Flat, with cache disks of 256 MiB, on `1c7d0a54`

| version | tasks | median | p99 | p99 of `start` | p99 of `textures` | host |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 187, 168, 176 | 4.28, 5.51, 4.90 | 10.9, 20.9, 13.7 | 5.5, 10.7, 2.9 | 5.6, 7.1, 8.2 | 18 |
| 0.3.0 | 193, 159, 173 | 3.59, 3.71, 3.83 | 8.3, 10.0, 9.8 | 2.6, 2.4, 2.7 | 1.9, 1.4, 1.5 | 26 |
| first | 195, 147, 168 | 2.79, 2.41, 3.31 | 8.0, 13.9, 13.7 | | | 7 |
| 0.4.0 | 175, 177, 175 | 4.94, 5.39, 4.10 | 18.0, 66.9, 59.9 | 14.3, 60.1, 56.7 | 9.1, 9.1, 9.1 | 14 |
| 0.3.0 | 175, 174, 178 | 3.83, 4.39, 3.59 | 9.2, 70.2, 62.8 | 3.0, 66.2, 61.5 | 1.9, 1.3, 1.6 | 11 |
| first | 196, 149, 155 | 2.61, 2.38, 2.60 | 7.6, 9.5, 9.0 | | | 4 |
| 0.4.0 | 185, 164, 176 | 4.30, 5.53, 5.94 | 34.7, 51.2, 57.6 | 27.1, 41.0, 50.7 | 7.7, 2.0, 8.2 | 19 |
| 0.3.0 | 191, 161, 173 | 3.63, 3.64, 3.57 | 9.1, 9.6, 8.6 | 2.7, 2.6, 2.5 | 1.4, 1.3, 1.6 | 29 |
| first | 197, 148, 151 | 2.65, 2.39, 2.81 | 7.3, 9.8, 9.2 | | | 5 |

The first version's median `start` was 0.75 to 0.82 s, and the others' 1.5 to 2.1. In 0.4.0, 27 to 33% of the bytes read from nodes crossed a zone.

A start of a minute with no call over 0.6 s is hundreds of slow calls in a row. Our guess is that frames push the program's small files out of both the mount's cache and the nodes', so that each waits for the bucket.
We also guess that textures are slower because each zone now caches for itself, and had at most 1 GiB for 2 GiB of textures. Neither was traced, but neither showed with larger cache disks.

### Zoned, with cache disks of 2 GiB, on the code of `6e39491b`

| version | tasks | median | p99 | p99 of `start` | p99 of `textures` | host |
| --- | --- | --- | --- | --- | --- | --- |
| 0.4.0 | 122, 135, 116 | 5.99, 6.04, 4.87 | 19.9, 22.3, 17.3 | 2.5, 1.8, 1.6 | 1.3, 0.9, 0.6 | 216 |
| 0.3.0 | 121, 133, 115 | 4.38, 5.05, 5.58 | 13.9, 24.4, 20.9 | 1.5, 1.5, 1.7 | 1.0, 0.7, 1.6 | 29 |
| 0.4.0 | 120, 134, 133 | 3.92, 4.57, 4.42 | 13.6, 15.6, 16.6 | 1.6, 1.9, 1.6 | 1.0, 0.8, 0.6 | 8 |
| 0.3.0 | 120, 149, 135 | 3.69, 4.60, 4.90 | 12.7, 26.1, 17.4 | 1.6, 1.5, 2.3 | 0.8, 0.8, 2.7 | 15 |
| 0.4.0 | 120, 137, 120 | 4.29, 4.59, 4.52 | 13.6, 15.3, 16.2 | 1.5, 1.7, 1.6 | 1.2, 1.0, 0.7 | 13 |
| 0.3.0 | 121, 136, 167 | 4.10, 4.35, 6.57 | 14.6, 26.0, 25.1 | 1.6, 1.5, 5.1 | 0.9, 0.8, 6.4 | 19 |

In the second pair, 0.4.0's shrinking window and 0.3.0's growing one closed before the caches were warm. In 0.4.0, 29, 20 and 20% of the bytes crossed a zone.

### Flat, with cache disks of 2 GiB, on `9eea6c18`

| version | tasks | median | p99 | p99 of `frames` | host |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 123, 134, 116 | 3.97, 3.59, 3.07 | 12.7, 12.4, 21.8 | 10.8, 11.0, 20.5 | 147 |
| 0.4.0 | 126, 128, 125 | 3.35, 4.86, 4.01 | 13.7, 20.3, 16.7 | 12.1, 18.6, 15.2 | 66 |
| 0.3.0 | 124, 148, 114 | 3.54, 3.63, 2.63 | 11.8, 11.6, 8.9 | 10.2, 10.0, 7.6 | 124 |
| 0.4.0 | 126, 128, 115 | 3.18, 4.19, 4.96 | 15.3, 18.0, 20.6 | 13.9, 16.6, 19.2 | 9 |
| 0.3.0 | 126, 131, 128 | 2.85, 4.83, 3.48 | 8.2, 23.7, 14.9 | 6.5, 22.1, 13.2 | 136 |
| 0.4.0 | 118, 139, 112 | 6.67, 6.76, 6.06 | 23.3, 24.8, 23.5 | 21.7, 22.8, 21.9 | 184 |

The p99 of 0.4.0 is the higher in eight of the nine pairs of windows, and nearly all of it is in writing frames. That was not traced. No `start` had a p99 over 2.1 s.
The second growing window of 0.3.0 closed before the caches were warm. In 0.4.0, 11, 15 and 20% of the bytes crossed a zone.

### Other loads, flat, once each

These had cache disks of 256 MiB. At 8 tasks a second both versions fell behind, so those waits measure a backlog. They ran on different machines, and 0.4.0 on `ff882ea0`.
The small frames were of 1 to 2.5 MB, with 128 textures, and neither shrinking window got warm caches.

| load | version | tasks a second done | median | p99 | tasks per CPU-second | host |
| --- | --- | --- | --- | --- | --- | --- |
| 8 a second, full frames | 0.4.0 | 5.7 | 9.0, 37.6, 23.6 | 27, 81, 68 | 0.35 | 15 |
| | 0.3.0 | 6.8 | 9.3, 24.8, 21.4 | 43, 91, 88 | 0.36 | 524 |
| 16 a second, small frames | 0.3.0 | 16.3 | 1.67, 1.87, 1.86 | 2.50, 2.74, 2.62 | 0.84 | 14 |
| | 0.4.0 | 16.3 | 1.74, 1.96, 1.90 | 5.63, 2.81, 3.09 | 0.81 | 11 |

## The four loads, on the code of `6e39491b`

Each cell has the tasks a second of shapes 1, 2 and 3. For each shape the first five rows ran in turn. The last three are an earlier trial of shape 1, on `ff882ea0`, and show that `fresh-frames` can differ by a third between runs.
No floor was measured in these batches' runs of MooseFS. It was not run zoned, since an earlier attempt had found no `netem` in the kernel.

| | `job-starts` | `republished-tiles` | `fresh-frames` | `crowded-folder` |
| --- | --- | --- | --- | --- |
| Shoal, `O_SYNC` | 28.8, 36.8, 21.9 | 15.5, 113, 17.9 | 34.3, 24.9, 46.0 | 606, 925, 867 |
| MooseFS, `O_SYNC` | 18.9, 22.3, 9.81 | 11.1, 111, 12.5 | 42.5, 25.1, 43.6 | 1312, 1994, 2099 |
| Shoal | 33.0, 33.9, 22.1 | 17.3, 98.4, 18.0 | 44.4, 23.3, 50.8 | 596, 849, 884 |
| MooseFS | 19.9, 21.1, 9.42 | 108, 405, 87.5 | 134, 128, 170 | 1231, 1910, 2004 |
| Shoal, saving on close | 32.2, 37.8, 21.1 | 117, 190, 65.0 | 57.8, 39.1, 71.4 | 528, 860, 802 |
| Trial: Shoal, `O_SYNC` | 29.9 | 16.6 | 45.3 | 586 |
| Trial: MooseFS, `O_SYNC` | 19.3 | 11.0 | 43.4 | 1353 |
| Trial: MooseFS | 20.4 | 107 | 177 | 1289 |

## Single calls and rates, on `ff882ea0`

The host's waits were 3 to 47. Lone changes are those with the owner in another zone.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `stat`, µs | 47.9, 42.3, 47.9 | 41.6, 45.3, 44.2 |
| A warm tile, µs | 78.8, 70.4, 81.7 | 53.0, 71.5, 55.9 |
| Open, read and close, µs | 249, 240, 248 | 343, 298, 345 |
| An append of 7.5 KB with `O_SYNC`, µs; ext4 took 355 to 368 | 1179, 1215, 1079 | 1056, 1185, 1100 |
| A lone write, flat, ms | 1.07, 1.05, 1.15 | 0.93, 1.09, 1.21 |
| Its floor, µs | 322, 325, 352 | 282, 314, 317 |
| A lone write, zoned, ms | 2.61, 2.59, 2.48 | 2.40, 2.55, 2.73 |
| Its floor, ms | 1.47, 1.51, 1.52 | 1.46, 1.47, 1.56 |
| A lone `chmod`, flat, ms | 1.47, 1.40, 1.52 | 1.28, 1.52, 1.66 |
| A lone unlink, flat, ms | 1.22, 1.19, 1.25 | 1.04, 1.24, 1.33 |
| `first-stat`, a second | 7669, 8350, 8268 | 8085, 8450, 8274 |
| `create` | 227, 238, 243 | 233, 266, 280 |
| `create-own` | 5497, 5402, 5117 | 5257, 5670, 6317 |
| `create-shared` | 836, 857, 833 | 1046, 1109, 1149 |
| `frames-sync` | 32.1, 35.3, 32.6 | 30.7, 33.3, 34.9 |
| `frames-fsync` | 33.9, 32.2, 33.0 | 30.2, 32.5, 33.7 |
| `first-read` | 7.56, 17.5, 18.8 | 4.69, 7.02, 6.71 |
| `metadata`, thousands | 152, 132, 143 | 170, 171, 147 |
| `lookups`, thousands | 295, 270, 288 | 296, 320, 259 |
| `create-empty` | 8016, 8183, 9218 | 12538, 15047, 14658 |
| `cached-read` | 3434, 3307, 3426 | 4333, 4068, 3771 |

The slower open is [the cost of backing files](mount-requests.md#figures). The slower `first-read` was not traced. Two changes lie on its path: unflushed bytes now come from the zone's own journal, and read-ahead follows the link.
On three busy cores, six runs of each gave 3.8 to 7.5 files a second for 0.3.0, and 3.5 to 6.1 for 0.4.0.

## Import, on the code of `6e39491b`

Flat, with journals of 4 GiB, 1,105,905 entries took 55.6, 55.0 and 59.5 s, and their repeat 5.8, 5.9 and 5.7 s. A hundred frames of 15 MiB then took 5.7, 6.8 and 4.6 s.
Before the import's last fixes, 200 such frames had gone at 353 to 383 MiB/s flat and 212 to 358 zoned, and the entries at 17,700 to 19,400 a second zoned. The two were not run in turn.

## The summary, with its commands

- **Shoal is faster than MooseFS** at starting programs. It is about level overall when both must sync each write.
- **It is slower than MooseFS** in a crowded folder, and several times slower for programs that write in small pieces and never sync.
- **It is faster than 0.3.0** while a cluster resizes across zones, and at creating files in one folder.
- **It is no faster than 0.3.0** on a steady render night on one machine. Its slowest tasks wait longer on a flat network, and with small caches. It is also slower at opening a file and at first reading a large new one.
- **The first version starts a program in half the time.** It let the kernel keep names and pages, which we [gave up for correctness](names.md).

Unless a section says otherwise, six nodes, four mounts, the bucket and the load shared one otherwise idle virtual machine, with 32 EPYC cores, one disk and Linux 6.18.
The systems ran in turn, three times each, and a cell gives each run or their range. This release's `shoal bench` made the load for all of them, and every such run held its gates.
"Zoned" adds `--zone-round-trip 1ms --local-round-trip 200us` to `shoal dev up`, and "flat" adds nothing.

### Render night, summed up

The cluster goes from 6 to 12 nodes and back, with frames of full size. The machine could not keep up with twice this rate, in 0.4.0 or in 0.3.0.
**A window has only 110 to 200 tasks, so its p99 is its second slowest task.** The runs are too short to delete any frame.

    shoal dev up --dir D --detach --mounts 4 --journal-size 2GiB --cache-disk 2GiB
    shoal bench render-night --dir D --seed 1 --rate 4 --frame-size 10MB-25MB --textures 256 \
        --frame-room 28GB --warm-up 15s --duration 35s --at-peak 2s --settle 20s --max-settle 25s

| | 0.3.0, flat | 0.4.0, flat | 0.3.0, zoned | 0.4.0, zoned |
| --- | --- | --- | --- | --- |
| A task's steady wait, median, s | 4.0, 3.5, 2.9 | 3.4, 3.2, 6.7 | 4.4, 3.7, 4.1 | 6.0, 3.9, 4.3 |
| Its p99, s | 12.7, 11.8, 8.2 | 13.7, 15.3, 23.3 | 13.9, 12.7, 14.6 | 19.9, 13.6, 13.6 |
| p99 while growing, against steady | 0.98, 0.98, 2.90 | 1.48, 1.18, 1.06 | 1.75, 2.05, 1.78 | 1.12, 1.15, 1.13 |
| p99 while shrinking, against steady | 1.72, 0.76, 1.82 | 1.21, 1.35, 1.01 | 1.50, 1.37, 1.72 | 0.87, 1.22, 1.19 |
| The longest call, s | 1.5, 0.6, 0.5 | 0.8, 1.3, 0.4 | 2.0, 1.9, 8.5 | 0.3, 1.1, 0.3 |
| Tasks per CPU-second | 0.28, 0.30, 0.31 | 0.31, 0.31, 0.31 | 0.25, 0.25, 0.25 | 0.24, 0.24, 0.23 |

A slow steady window flatters the ratios, as in 0.4.0's third flat run and its first zoned one. The host took processors away during those, and during all flat runs of 0.3.0.

These flat runs had a local cluster's default `--cache-disk 256MiB`, which is a fifth of what Sizing asks for. They used `--duration 50s --settle 30s`, and no `--max-settle`.
The first version cannot run zoned. A script resized it, and closed each window 30 s after the change.

| | first version (`45dd56a`) | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| A task's steady wait, median, s | 2.8, 2.6, 2.7 | 3.6, 3.8, 3.6 | 4.3, 4.9, 4.3 |
| Its p99, s | 8.0, 7.6, 7.3 | 8.3, 9.2, 9.1 | 10.9, 18.0, 34.7 |
| p99 while growing, against steady | 1.73, 1.24, 1.34 | 1.20, 7.64, 1.05 | 1.91, 3.72, 1.48 |
| p99 while shrinking, against steady | 1.70, 1.18, 1.26 | 1.19, 6.84, 0.95 | 1.26, 3.33, 1.66 |
| The longest call, s | 1.8, 2.7, 2.3 | 0.3, 0.5, 0.2 | 0.4, 0.3, 0.6 |
| Tasks per CPU-second of the whole machine | 0.34, 0.38, 0.39 | 0.30, 0.31, 0.31 | 0.29, 0.30, 0.29 |

Here 0.4.0 is the slowest of the three. In two of its runs, and one of 0.3.0's, some programs took about a minute to start.

### Beside MooseFS

MooseFS 3.0.117 had one master, three chunk servers, two copies and four mounts. It promises less: it syncs data after replying, syncs no metadata, and can show names and attributes that are a second old.
The table gives Shoal's tasks a second divided by MooseFS's, flat, so above 1 Shoal is faster. Each of the shapes 1, 2 and 3 ran once.

    shoal bench loads --mount A,B,C,D --duration 2s --shape N    # with and without --sync

| | both with `O_SYNC` | neither | neither, and Shoal has `--save-on-close` |
| --- | --- | --- | --- |
| `job-starts` | 1.52, 1.65, 2.23 | 1.66, 1.61, 2.35 | 1.62, 1.79, 2.24 |
| `republished-tiles` | 1.40, 1.02, 1.43 | 0.16, 0.24, 0.21 | 1.08, 0.47, 0.74 |
| `fresh-frames` | 0.81, 0.99, 1.06 | 0.33, 0.18, 0.30 | 0.43, 0.31, 0.42 |
| `crowded-folder` | 0.46, 0.46, 0.41 | 0.48, 0.44, 0.44 | 0.43, 0.45, 0.40 |
| Geometric mean | 0.99 | 0.46 | 0.68 |

### Single calls

These are the medians of `shoal bench lone --rounds 12`, in milliseconds, with the owner in another zone. The floor is one round trip and one sync, measured bare in the same runs.

| | 0.3.0, flat | 0.4.0, flat | 0.3.0, zoned | 0.4.0, zoned |
| --- | --- | --- | --- | --- |
| The floor | 0.32 to 0.35 | 0.28 to 0.32 | 1.47 to 1.52 | 1.46 to 1.56 |
| A write of 4 KiB | 1.05 to 1.15 | 0.93 to 1.21 | 2.48 to 2.61 | 2.40 to 2.73 |
| Create | 1.21 to 1.31 | 1.02 to 1.32 | 2.66 to 2.78 | 2.51 to 2.88 |
| Rename | 1.28 to 1.37 | 1.09 to 1.42 | 2.72 to 2.90 | 2.58 to 2.96 |
| `mkdir` | 2.58 to 2.78 | 2.19 to 2.76 | 7.00 to 7.38 | 6.77 to 7.51 |

For the next table, one thread repeated a call for a second, on a warm file of 16 MiB that is six folders deep. It gives the means, in microseconds.

| | 0.3.0 | 0.4.0 | 0.4.0, immutable | local ext4 |
| --- | --- | --- | --- | --- |
| `stat` | 42 to 48 | 42 to 45 | 2.5 to 2.8 | 1.7 to 1.8 |
| A failed look-up | 36 to 45 | 35 to 39 | 2.0 to 2.1 | 1.2 to 1.3 |
| A read of 10 KB at random | 70 to 82 | 53 to 72 | 1.4 to 1.8 | 1.1 to 1.4 |
| Open, read 64 KiB and close | 240 to 249 | 298 to 345 | 84 to 96 | 5.9 to 6.4 |

### Rates

Each named row is that workload of `shoal bench`, flat. Those on mounts had `--duration 2s --bytes 512MiB`, and the others `--clients 8 --duration 3s`. Moving a tree in and out has the rates of an import.

| | 0.3.0 | 0.4.0 |
| --- | --- | --- |
| `metadata`, thousands a second | 132 to 152 | 147 to 171 |
| `lookups`, thousands a second | 270 to 295 | 259 to 320 |
| `create-empty`, in one folder, thousands a second | 8.0 to 9.2 | 12.5 to 15.0 |
| `cached-read`, MiB/s | 3,310 to 3,430 | 3,770 to 4,330 |
| `create-own` on mounts, files a second | 5,120 to 5,500 | 5,260 to 6,320 |
| `create-shared` on mounts, files a second | 830 to 860 | 1,050 to 1,150 |
| `frames-sync` on mounts, MiB/s | 257 to 282 | 246 to 279 |
| `first-read` on mounts, MiB/s | 480 to 1,200 | 300 to 450 |
| A new, idle node over 5 s, in percent of a core | 5.6 to 6.1 | 3.9 to 4.5 |
| Its resident memory, MB | 83 to 85 | 110 to 123 |

### On separate machines

Here 200 mounts wrote full-size frames, beside 3,800 Go clients with lighter tasks, while the cluster went from 6 to 60 nodes and back. The textures were five times the six nodes' memory caches.
The 99 virtual machines were a few milliseconds apart, and their hosts took up to half of a machine's processors at times. **Each column is one run.**
This release ran at 80% of six nodes' peak, on `ff882ea0`, a few fixes before its end.

| | first version | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| Tasks a second, and resizes | 4, two | 4, two | 6, four |
| A task's steady wait, median and p99, s | 9.3, 49 | 6.3, 36 | 8.1, 36 |
| p99 in the minute after growing begins, against steady | 3.6 | 4.7 | 0.9 |
| The same for shrinking | 4.8 | 3.4 | 1.0 |
| The longest call of a mount, s | 105 | 71 | 4.0 |

A fifth resize of 0.4.0 shrank with 18 GB unflushed, just after a burst of new folders in the root. **Pooled over all five, growing gave 1.05 times the steady p99, and shrinking 1.95.** Every gate held.
The Go clients' tasks take under a second, and felt more: 3.9 times their p99 growing and 2.1 shrinking, with calls of up to 5.4 s.

**A folder that keeps changing slows every path through it,** since each then asks the folder's owner. That burst made 20 folders a second, and programs took 17 times as long to start. Give jobs a folder of their own for what they create, away from the paths to tools and textures.

Earlier commits of 0.4.0 gave the following, in one run each.

- Sixty nodes served 5.8 GB/s of reads, 237,000 look-ups a second and 0.37 GB/s of writes at once, through a drain. That is 79% of bare TCP on their machines.
- 3,800 Go clients rendered through 12 to 300 nodes and back, with a zone frozen at 300. Growing took 17 s, and the longest call 3.5 s.
