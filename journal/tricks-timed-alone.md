# Three tricks, each timed alone

## The problem
[The flush queue](pacing-flushes.md) had only been timed together with other changes. [The hushed monitor and a frame's birth in its writer's zone](loaded-commits.md#what-else-was-kept) had one trial each, of lone writes.
Each was to be deleted if it gained nothing by itself. **All three gain something, so all stay.** None shortens a render night's task by more than the noise.

One program left out one trick at a time. Each cell has three runs, in order.

## On the load that each was built for
Zoned and flat clusters of six nodes took six turns at a frame of 560 writes of 8 KiB, on a quiet virtual machine of 32 EPYC cores, with journals on disk.

| | With | Without |
| --- | --- | --- |
| `hush`, flat: the nodes' processor time for a write, µs | 1,310, 1,540, 1,436 | 1,515, 1,718, 1,729 |
| The same, zoned | 2,997, 2,696, 2,778 | 3,949, 3,477, 3,580 |
| `hush`, zoned: the frame's time, ms | 1,412, 1,344, 1,359 | 1,493, 1,379, 1,406 |
| `nearHome`, zoned: the frame's time, ms | 1,412, 1,344, 1,359 | 1,467, 1,369, 1,381 |

For the queue, twelve Go clients ran five tasks a second with frames of 1 MB on three nodes, whose links had 25 MB/s and whose journals 512 MiB. The two clusters ran at once on five cores of a busy machine. Each window had 360 to 400 tasks, after 50 s of warm-up.

| | With the queue | Without |
| --- | --- | --- |
| A task's mean wait, ms | 1,176, 786, 723 | 1,228, 828, 667 |
| Its p99 | 2,539, 1,763, 1,751 | 2,849, 2,287, 1,857 |
| The longest call | 281, 270, 310 | 447, 664, 508 |
| PUTs | 653, 678, 619 | 837, 854, 690 |

## On a render night
Steady clusters of six nodes and four mounts ran one task a second, with frames of 10 to 25 MB and journals of 512 MiB in memory. The variants of one network ran at once with one seed, and kept about half of the 32 cores busy.
A window had only 32 to 49 tasks, so these are means, and differences under 5% are noise.

| | A task's wait, s | Its frame, s | The nodes' processor time for it, s | PUTs |
| --- | --- | --- | --- | --- |
| Flat | 3.04, 2.98, 2.99 | 1.12, 0.95, 0.96 | 2.14, 1.51, 1.81 | 214, 253, 238 |
| without the queue | 3.10, 2.78, 3.16 | 1.03, 0.90, 0.96 | 2.13, 1.49, 1.85 | 219, 280, 234 |
| without `hush` | 3.16, 2.92, 3.03 | 1.11, 0.91, 1.06 | **2.31, 1.61, 2.11** | 230, 264, 230 |
| Zoned | 5.15, 5.65, 5.94 | 2.88, 3.23, 3.45 | 3.24, 2.60, 3.46 | 283, 338, 272 |
| without the queue | 4.83, 5.33, 6.22 | 2.67, 2.94, 3.48 | 3.12, 2.51, 3.42 | **310, 375, 317** |
| without `hush` | 5.10, 5.67, 6.12 | 2.76, 3.20, 3.58 | **3.70, 2.86, 3.77** | 296, 341, 265 |
| without `nearHome` | 5.32, 5.58, 6.16 | 2.95, 3.26, 3.48 | 3.29, 2.64, 3.30 | 265, 295, 251 |

`nearHome` does nothing on a flat network.

## Verdicts
- **`hush`** saves 6 to 14% of the nodes' processor time in a night, and 10 to 24% for a lone writer, in every run.
- **The queue** pays where links are narrow: it cuts the p99 by 6 to 23%, the longest call by 37 to 59%, and PUTs by 10 to 22%. With unlimited links it only saves PUTs, and frames were up to a tenth slower with it in four runs of six.
- **`nearHome`** is the weakest. It shortened frames in all six runs, but by only 1 to 4%, and a night made 7 to 15% more PUTs with it. It also stays because a frame's bytes cross between zones twice instead of 2.7 times on average, which is counted and not measured.
