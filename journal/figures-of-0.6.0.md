# Figures of release 0.6.0

These are all the runs of three batches, made shortly before the release. Each batch had a quiet virtual machine of 32 cores (AMD EPYC), with 128 GiB, Linux 6.18 and 79 GB free on ext4.
Each run had a new, flat local cluster. "Host" is how many processor-seconds the machine waited for its host, which was far from quiet in some runs. Release 0.5.0 is 8371325a. No run failed a gate.

**These runs show no gain over 0.5.0 on the loads.** The geometric mean of the four is 0.85 times that of 0.5.0. [A third batch](#three-rows-again-on-482a6554) repeated the three rows that looked worst, and found no loss in them. The other loads were not repeated.

## Render night, on 7107e46d

    shoal bench render-night --seed 1 [--kill]

Each release ran its own program, with the sizes that it chose: 16 tasks a second, 128 textures of 8 MiB, and 6 to 12 to 6 nodes. Frames were scaled down to 1 to 2.5 MB, and the warm-up to 10 s. The rows are in the order in which they ran.

| run | steady tasks | steady median | steady p99 | growing | node down | shrinking | longest call | tasks per CPU-second | kept up | host |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 322 | 4.29 s | 8.19 s | 5.03 | | 5.97 | 0.59 s | 0.56 | no, 10.8 a second | 953 |
| 0.5.0 | 399 | 2.79 s | 4.15 s | 1.52 | | 1.70 | 0.47 s | 0.75 | yes | 51 |
| 0.6.0, `--kill` | 397 | 3.24 s | 4.34 s | 1.87 | 2.21 | 2.97 | 1.53 s | 0.73 | yes | 271 |
| 0.6.0 | 343 | 6.87 s | 8.31 s | 2.53 | | 2.64 | 0.44 s | 0.72 | no, 15.3 a second | 470 |

The ratios follow the host's waits, so they cannot rank the releases, and those of a run that did not keep up measure a backlog. In the last three runs the shrinking window closed before the caches were warm.
At 0.73 tasks per CPU-second, the default rate needs 22 of the 32 cores before any resize. That leaves little room, and a lower default might serve better.

`shoal check upgrade-night --from` 0.5.0 ran once, and passed, with seed 336943302 and a host wait of 38. It had 307 tasks with frames of full size, at one a second, and 15 restarts of nodes.
Render night's longest call took 2.82 s, and finalizing 749 ms. The recorded load made 955,303 calls, all answered, and its longest stall was 2.96 s.

## The table, on 2298894d

    shoal bench all --sync --keep --rows write,create,mkdir,first-stat --duration 2s
    shoal bench all --sync --keep --rows stat,miss,open-read,tile,ls-l --duration 1s
    shoal bench all --sync --keep --rows tree
    shoal bench all --sync --keep --rows loads --duration 5s
    shoal bench all --sync --keep --rows streams

The new program made the load for all three systems, on four mounts, with `--dir` for 0.6.0 and `--mount` for the others. Shoal had six nodes. Each of three rounds ran MooseFS 3.0.117, then 0.5.0, then 0.6.0.
[Performance](../docs/internals/performance.md#beside-moosefs) says what MooseFS promises less. The zoned network, other shapes, the rows with 16 callers, `create-own` and `create-shared` were not run.

The host's waits were 23, 83 and 1,949 for MooseFS and 0.5.0 together, and 85, 45 and 613 for 0.6.0. **The third round was therefore badly disturbed,** and ran so slowly that time ran out for some of its rows.
A cell gives the rounds in order. The ratio is of the medians, and above 1 it means that 0.6.0 is faster. The floor of 0.6.0's `write` was 391, 342 and 444 µs.

| workload | figure | 0.6.0 | 0.5.0 | MooseFS | 0.6.0 against 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| `job-starts` | tasks/s | 8.57; 10.3; 1.91 | 13.8; 12.2; 0.99 | 10.4; 7.44; 1.64 | 0.70 |
| `job-starts` | p99, ms | 2,114; 1,686; 8,355 | 1,200; 1,367; 16,240 | 1,560; 2,248; 9,798 | 0.65 |
| `republished-tiles` | tasks/s | 14.6; 13.6; 7.43 | 17.4; 16.1; 3.26 | 13.4; 9.57; 4.21 | 0.85 |
| `republished-tiles` | p99, ms | 1,351; 1,476; 2,986 | 1,317; 1,267; 5,805 | 1,502; 2,215; 4,832 | 0.89 |
| `fresh-frames` | tasks/s | 35.0; 33.0; 19.2 | 35.4; 33.4; 7.34 | 28.6; 30.7; 12.7 | 0.99 |
| `fresh-frames` | p99, ms | 566; 591; 1,082 | 633; 629; 2,936 | 751; 768; 1,921 | 1.07 |
| `crowded-folder` | tasks/s | 632; 602; 483 | 674; 712; 180 | 1,751; 1,612; 642 | 0.89 |
| `crowded-folder` | p99, ms | 151; 169; 468 | 208; 168; 658 | 53.2; 65.8; 153 | 1.23 |
| `frames-sync` | MiB/s | 172; 167 | 212; 184; 48.8 | 142; 173; 82.2 | 0.92 |
| `frames-fsync` | MiB/s | 146; 179 | 187; 198; 46.5 | 144; 156; 65.0 | 0.87 |
| `large-write` | MiB/s | 136; 140 | 170; 164; 69.9 | 83.4; 84.5; 61.8 | 0.84 |
| `large-write-8` | MiB/s | 358; 499 | 428; 463; 171 | 253; 399; 206 | 1.00 |
| `first-read` | MiB/s | 262; 363 | 418; 478; 446 | 280; 754; 479 | 0.70 |
| `first-read-8` | MiB/s | 900; 719 | 610; 775; 426 | 1,133; 1,846; 877 | 1.33 |
| `write` | median, µs | 1,425; 1,253; 2,703 | 1,524; 1,630; 2,867 | 1,130; 1,114; 1,098 | 1.14 |
| `write` | p99, µs | 2,163; 1,982; 7,963 | 2,376; 2,638; 10,551 | 1,671; 1,589; 1,909 | 1.22 |
| `create` | median, µs | 5,636; 5,046; 11,730 | 5,931; 5,767; 12,976 | 2,884; 2,933; 2,802 | 1.05 |
| `create` | p99, µs | 7,274; 6,783; 20,840 | 8,782; 7,602; 37,748 | 5,800; 26,345; 4,686 | 1.21 |
| `mkdir` | median, µs | 3,670; 3,129; 7,930 | 3,801; 3,588; 9,568 | 399; 420; 416 | 1.04 |
| `mkdir` | p99, µs | 4,751; 4,047; 17,563 | 5,079; 4,850; 25,690 | 664; 618; 606 | 1.07 |
| `first-stat` | median, µs | 90.1; 73.2; 82.4 | 93.7; 69.1; 66.0 | 227; 223; 225 | 0.84 |
| `first-stat` | p99, µs | 532; 395; 1,810 | 469; 348; 2,097 | 471; 444; 440 | 0.88 |
| `stat` | median, µs | 75.8; 74.2 | 79.9; 69.6; 73.2 | 209; 215; 218 | 0.98 |
| `stat` | p99, µs | 276; 248 | 255; 217; 1,384 | 377; 397; 371 | 0.97 |
| `miss` | median, µs | 33.5; 34.3 | 39.2; 34.3; 29.8 | 226; 236; 198 | 1.01 |
| `miss` | p99, µs | 143; 155 | 170; 148; 876 | 401; 492; 383 | 1.14 |
| `open-read` | median, µs | 322; 340 | 348; 352; 610 | 344; 379; 322 | 1.07 |
| `open-read` | p99, µs | 672; 795 | 807; 778; 3,113 | 573; 639; 508 | 1.10 |
| `tile` | median, µs | 38.1; 41.0 | 49.1; 36.6; 41.2 | 2.02; 2.25; 1.46 | 1.04 |
| `tile` | p99, µs | 160; 153 | 180; 144; 790 | 5.38; 5.28; 4.06 | 1.15 |
| `ls-l` | median, µs | 16,252; 19,005 | 18,874; 17,170; 25,165 | 42,205; 48,758; 40,632 | 1.07 |
| `ls-l` | p99, µs | 20,054; 22,151 | 23,724; 19,529; 35,651 | 47,448; 57,933; 42,991 | 1.12 |
| `untar` | s | 20.2; 20.9 | 21.7; 21.3 | 6.41; 7.27; 9.90 | 1.05 |
| `cp-r` | s | 15.4; 12.7 | 12.0; 14.0 | 7.96; 7.36; 11.0 | 0.93 |
| `ls-lR` | s | 1.96; 1.77 | 1.85; 1.84 | 0.64; 0.80; 0.91 | 0.99 |
| `rm-r` | s | 6.48; 6.21 | 5.44; 5.48 | 0.87; 0.97; 1.19 | 0.86 |

In both of the first two rounds, 0.6.0 was slower than 0.5.0 at `job-starts` (0.62 and 0.85), `republished-tiles` (0.84 and 0.85), `crowded-folder` (0.94 and 0.85), `frames-sync`, `frames-fsync`, `large-write`, `first-read` and `rm-r`.
It was faster in both at `write` (1.07 and 1.30), `create` and `mkdir`. Two rounds of a few seconds settle none of this: MooseFS's own `job-starts` fell by 28% between them. A longer run of the loads, in changing order, should come first.

## Three rows again, on 482a6554

    shoal bench all --sync --keep --rows job-starts,large-write,first-read --duration 7s --mount ...

We suspected the look at a caller's kernel stack, which a `stat` below a changing folder now costs. So a third program left that out. Four rounds each ran 0.5.0 and then the two others in random order, on new clusters, with host waits of 8 to 76.
All three were named by `--mount`.

| workload | figure | 0.6.0 | without the look | 0.5.0 | 0.6.0 against 0.5.0 |
| --- | --- | --- | --- | --- | --- |
| `job-starts` | tasks/s | 11.0; 10.1; 11.7; 12.4 | 11.7; 9.46; 11.9; 11.6 | 12.8; 10.8; 11.6; 10.8 | 1.01 |
| `large-write` | MiB/s | 152; 152; 146; 114 | 168; 141; 139; 103 | 112; 115; 111; 121 | 1.31 |
| `first-read` | MiB/s | 467; 482; 565; 646 | 594; 564; 374; 708 | 338; 344; 320; 317 | 1.59 |

The guess was wrong: the look costs nothing that shows. The two streams now lean the other way, by more than they had seemed to lose. Each is only eight files, so batches as short as these cannot settle a difference of a third.

## Render night again, on 482a6554

These ran one after another, once each, with the default sizes, on an otherwise idle virtual machine of 32 cores (Intel Xeon, 2.8 GHz). Every gate held.

| run | steady p99 | growing | node down | shrinking | longest call | tasks per CPU-second | kept up |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.6.0, `--kill` | 5.42 s | 2.03 | 1.75 | 1.16 | 3.02 s | 0.88 | yes |
| 0.6.0 | 3.64 s | 1.71 | | 10.36 | 1.71 s | 0.71 | no, 13.2 a second |
| 0.5.0 | 21.3 s | 0.92 | | 0.93 | 0.57 s | 0.87 | no, 16.7 a second after a backlog |

Neither release keeps up reliably at the default rate, so these ratios measure backlogs. Our backlog began in the shrink. Whether a drain's feeding of the caches has a part in that was not traced.
