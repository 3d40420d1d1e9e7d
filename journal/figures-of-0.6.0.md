# Figures of release 0.6.0

These are all the runs of five batches, made shortly before the release. Each batch had a quiet virtual machine of 32 cores (AMD EPYC), with 128 GiB, Linux 6.18 and 79 GB free on ext4.
Each run had a new, flat local cluster. "Host" is how many processor-seconds the machine waited for its host, which was far from quiet in some runs. Release 0.5.0 is 8371325a. No run failed a gate.

**On 3f98a399, the geometric mean of the four loads is 1.46 times that of 0.5.0, and 1.16 times MooseFS's.** Its two batches come first here.
The earlier batches, from before the work on speed, showed no gain: the mean was 0.85 times that of 0.5.0. [The third](#three-rows-again-on-482a6554) repeated the three rows that looked worst, and found no loss in them.

## Render night at full size

    taskset -c 0-19 shoal dev up --dir D --detach --mounts 9 --journal-size 2GiB --cache-disk 1GiB
    shoal bench render-night --mount ... --tree t --setup-only --rate 3 --frame-size 10MB-25MB --frame-room 60GB \
        --textures 256 --texture-size 8MiB --misses 2000 --modules 623 --layers 200 --assets 2000 --tiles 256 --shots 256
    shoal flush --dir D
    shoal dev up --dir D --detach --journal-size 256MiB --cache-disk 256MiB      # for the night's nodes
    taskset -c 0-19 shoal bench render-night --mount ... --tree t --share 0/1 --start-at ... --duration ... &
    taskset -c 20-31 shoal dev scale 60 --dir D                                  # 90 s into the run
    shoal dev scale 6 --dir D                                                    # 30 s after that has returned

Each version ran its own cluster, and b313bf27 made the load for all, with a new seed each time. That commit is 0.6.0 before its last fixes, and before [polling](polling.md) was removed. The bucket was on ext4, and all other disks in memory.
A script cut the windows from the saved tasks. Steady is from 20 to 90 s. A change lasts until 30 s after its command returned, with no test of warm caches, and has the tasks that ran on into it. The rows are in the order in which they ran, and **45dd56a had another machine of the same kind.**

| Code | Network | Host | Tasks: steady, growing, shrinking | Steady median and p99, s | Growing (worst 30 s) | Shrinking (worst 30 s) | They took, s | Longest call, s | Tasks per CPU-second: steady, whole run | PUT over stored |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 45dd56a | flat | 224 | 193, 102, 104 | 1.29, 3.54 | 1.20 (1.29) | 1.07 (1.15) | 7, 5 | 0.82 | 0.45, 0.39 | 1.05 |
| 0.5.0 | flat | | none: the load was ready 1.2 s after the start that the script had set | | | | | | | |
| b313bf27 | flat | 668 | 206, 185, 398 | 2.51, 5.90 | 1.67 (1.88) | 1.28 (1.44) | 31, 93 | 0.28 | 0.30, 0.25 | 1.02 |
| 0.5.0 | flat | 55 | 197, 150, 125 | 2.63, 5.21 | 1.03 (1.03) | 0.84 (0.92) | 7, 12 | 0.31 | 0.30, 0.29 | 1.01 |
| b313bf27 | flat | 3 | 200, 182, 326 | 1.65, 3.42 | 1.13 (1.19) | 1.07 (1.15) | 31, 87 | 0.22 | 0.39, 0.31 | 1.03 |
| 0.5.0 | flat | 2 | 173, 102, 133 | 2.22, 4.12 | 1.07 (1.12) | 1.12 (1.20) | 8, 11 | 0.22 | 0.32, 0.30 | 1.01 |
| b313bf27 | flat | 48 | 203, 207, 382 | 2.08, 4.09 | 1.28 (1.48) | 1.07 (1.09) | 30, 89 | 0.21 | 0.33, 0.29 | 1.04 |
| 0.5.0 | zoned | 4 | 207, 126, 134 | 3.98, 11.18 | 1.21 (1.29) | 1.15 (1.15) | 7, 12 | 0.36 | 0.24, 0.21 | 1.01 |
| b313bf27 | zoned | 4 | 193, 217, 379 | 3.06, 8.97 | 1.48 (1.64) | 1.23 (1.40) | 31, 87 | 0.24 | 0.27, 0.23 | 1.05 |
| 0.5.0, two runs pooled | flat | | 370, 252, 258 | 2.43, 4.96 | 1.08 | 0.93 | | | | |
| b313bf27, three runs pooled | flat | | 609, 574, 1,106 | 2.10, 5.71 | 1.32 | 1.01 | | | | |

Every gate held, and no task began more than 0.01 s late. Even pooled, no side has the 1,500 tasks that a p99 needs, and the disturbed run sets the pooled p99.

- **The main number is no better than 0.5.0's, and while growing it was worse in all three pairs.** In seconds, the growing p99 was 3.86 against 5.37, 5.22 against 4.41, and 13.3 against 13.5. Here the longer resizes bought nothing that shows. They gain [on thin links](what-a-resize-costs.md#on-thin-links), which this machine does not have.
- **The steady wait is lower than 0.5.0's in the three pairs:** the median by 37, 6 and 23%, and the p99 by 34, 1 and 20%. Half was the aim. The disturbed run had a higher p99 than any flat run of 0.5.0.
- **Nothing here beats the first version, but for the longest call.** Its one run had the lowest median and the most tasks per CPU-second, with ratios like ours. We did not trace which of the later changes cost that, or how much of it is the other machine.
- **The bucket is sent 1 to 4% more than by 0.5.0,** for each byte that it holds. That bought nothing known.

## The table, on 3f98a399

    shoal bench all --sync --keep --rows loads --duration 10s --shape 7419

    shoal bench all --sync --keep --rows write,create,mkdir,first-stat --duration 2s
    shoal bench all --sync --keep --rows stat,miss,open-read,tile,ls-l --duration 1s
    shoal bench all --sync --keep --rows tree --files 1000
    shoal bench all --sync --keep --rows streams

The loads were one batch, and the other four commands a second, on another machine. The shape was picked before any run, and no other was tried. The tree has half the files of the earlier batch, to save time.
The new program made the load for all three systems, on four mounts of root's that `--mount` named. For the floor, 0.6.0's first four calls also had `--dir`. Shoal had six nodes.
Each of three rounds ran MooseFS 3.0.117, then 0.5.0, then 0.6.0, always in that order. The zoned network, busy workers, the rows with 16 callers, `create-own` and `create-shared` were not run.

| host's waits, by round | 0.6.0 | 0.5.0 | MooseFS |
| --- | --- | --- | --- |
| The loads, about 47 s each | 78; 11; 9 | 96; 27; 8 | 52; 5; 1 |
| The other rows, 52 to 98 s each | 2; 3; 2 | 2; 0; 1 | 0; 2; 1 |

A cell gives the rounds in order, to three digits. A ratio is of the medians, with each round's own in brackets, and above 1 it means that 0.6.0 is faster. A `write` of 0.6.0 took 2.25, 2.72 and 2.81 times its floor.

| workload | figure | 0.6.0 | 0.5.0 | MooseFS | against 0.5.0 | against MooseFS |
| --- | --- | --- | --- | --- | --- | --- |
| **geometric mean of the four loads** | tasks/s | | | | **1.46** (1.50; 1.51; 1.40) | **1.16** (1.20; 1.17; 1.11) |
| `job-starts` | tasks/s | 21.7; 31.8; 32.4 | 13.2; 20.8; 23.5 | 11.6; 12.0; 13.1 | 1.53 (1.64; 1.53; 1.38) | 2.65 (1.87; 2.65; 2.47) |
| `job-starts` | p99, ms | 856; 549; 558 | 1,470; 919; 755 | 1,550; 1,330; 1,250 | 1.65 (1.72; 1.67; 1.35) | 2.38 (1.81; 2.42; 2.24) |
| `republished-tiles` | tasks/s | 37.5; 40.8; 41.5 | 27.5; 30.0; 31.3 | 25.2; 34.3; 33.3 | 1.36 (1.36; 1.36; 1.33) | 1.23 (1.49; 1.19; 1.25) |
| `republished-tiles` | p99, ms | 570; 531; 501 | 759; 684; 671 | 923; 646; 642 | 1.29 (1.33; 1.29; 1.34) | 1.22 (1.62; 1.22; 1.28) |
| `fresh-frames` | tasks/s | 21.3; 23.7; 21.9 | 14.1; 13.3; 14.7 | 13.2; 14.8; 16.5 | 1.55 (1.51; 1.78; 1.49) | 1.48 (1.61; 1.60; 1.33) |
| `fresh-frames` | p99, ms | 927; 889; 1,020 | 1,760; 1,760; 1,600 | 1,670; 1,430; 1,320 | 1.90 (1.90; 1.98; 1.57) | 1.54 (1.80; 1.61; 1.29) |
| `crowded-folder` | tasks/s | 847; 857; 886 | 568; 609; 623 | 1,826; 2,289; 2,365 | 1.41 (1.49; 1.41; 1.42) | 0.37 (0.46; 0.37; 0.37) |
| `crowded-folder` | p99, ms | 120; 135; 141 | 224; 191; 209 | 56.6; 44.6; 53.0 | 1.55 (1.87; 1.41; 1.48) | 0.39 (0.47; 0.33; 0.38) |
| `frames-sync` | MiB/s | 201; 204; 195 | 209; 202; 182 | 159; 193; 213 | 1.00 (0.96; 1.01; 1.07) | 1.04 (1.26; 1.06; 0.92) |
| `frames-fsync` | MiB/s | 207; 214; 207 | 206; 203; 196 | 158; 193; 203 | 1.02 (1.00; 1.05; 1.06) | 1.07 (1.31; 1.11; 1.02) |
| `large-write` | MiB/s | 142; 138; 128 | 162; 144; 145 | 70.9; 101; 100 | 0.95 (0.88; 0.96; 0.88) | 1.38 (2.00; 1.37; 1.28) |
| `large-write-8` | MiB/s | 338; 314; 393 | 316; 339; 413 | 282; 456; 454 | 1.00 (1.07; 0.93; 0.95) | 0.74 (1.20; 0.69; 0.87) |
| `first-read` | MiB/s | 1,601; 391; 536 | 377; 920; 544 | 358; 815; 842 | 0.99 (4.25; 0.42; 0.99) | 0.66 (4.47; 0.48; 0.64) |
| `first-read-8` | MiB/s | 2,223; 2,228; 1,073 | 639; 643; 602 | 1,096; 2,322; 2,419 | 3.48 (3.48; 3.47; 1.78) | 0.96 (2.03; 0.96; 0.44) |
| `write` | median, µs | 1,020; 967; 1,010 | 1,240; 1,190; 1,230 | 1,210; 1,220; 1,170 | 1.22 (1.22; 1.23; 1.22) | 1.20 (1.19; 1.26; 1.16) |
| `write` | p99, µs | 1,620; 1,610; 1,610 | 1,960; 1,860; 1,880 | 1,810; 1,900; 1,810 | 1.17 (1.21; 1.16; 1.17) | 1.12 (1.12; 1.18; 1.12) |
| `create` | median, µs | 3,560; 4,100; 3,780 | 4,720; 4,620; 4,590 | 3,280; 3,240; 3,130 | 1.22 (1.33; 1.13; 1.21) | 0.86 (0.92; 0.79; 0.83) |
| `create` | p99, µs | 6,030; 6,060; 5,080 | 6,420; 6,490; 6,420 | 32,800; 18,000; 29,600 | 1.06 (1.06; 1.07; 1.26) | 4.91 (5.44; 2.97; 5.83) |
| `mkdir` | median, µs | 2,520; 2,790; 2,180 | 3,080; 3,150; 3,750 | 461; 496; 434 | 1.25 (1.22; 1.13; 1.72) | 0.18 (0.18; 0.18; 0.20) |
| `mkdir` | p99, µs | 3,780; 3,980; 3,190 | 4,330; 4,230; 5,180 | 782; 811; 676 | 1.15 (1.15; 1.06; 1.62) | 0.21 (0.21; 0.20; 0.21) |
| `first-stat` | median, µs | 88.6; 97.8; 91.6 | 85.5; 75.3; 94.7 | 262; 264; 239 | 0.93 (0.97; 0.77; 1.03) | 2.86 (2.96; 2.70; 2.61) |
| `first-stat` | p99, µs | 403; 487; 496 | 393; 360; 553 | 561; 537; 487 | 0.81 (0.98; 0.74; 1.11) | 1.10 (1.39; 1.10; 0.98) |
| `stat` | median, µs | 75.3; 84.0; 73.2 | 75.8; 77.3; 74.2 | 223; 217; 224 | 1.01 (1.01; 0.92; 1.01) | 2.96 (2.96; 2.58; 3.06) |
| `stat` | p99, µs | 248; 272; 221 | 232; 244; 244 | 489; 365; 403 | 0.98 (0.94; 0.90; 1.10) | 1.62 (1.97; 1.34; 1.82) |
| `miss` | median, µs | 2.40; 2.42; 2.43 | 36.9; 35.6; 34.8 | 227; 218; 237 | 14.7 (15.4; 14.7; 14.3) | 93.8 (94.6; 90.1; 97.5) |
| `miss` | p99, µs | 4.80; 5.76; 4.70 | 150; 145; 152 | 430; 430; 403 | 31.2 (31.2; 25.2; 32.3) | 89.6 (89.6; 74.7; 85.7) |
| `open-read` | median, µs | 346; 365; 369 | 362; 348; 365 | 381; 346; 328 | 0.99 (1.05; 0.95; 0.99) | 0.95 (1.10; 0.95; 0.89) |
| `open-read` | p99, µs | 791; 774; 844 | 750; 799; 782 | 606; 541; 541 | 0.99 (0.95; 1.03; 0.93) | 0.68 (0.77; 0.70; 0.64) |
| `tile` | median, µs | 44.0; 43.3; 37.4 | 41.5; 42.8; 36.6 | 2.64; 2.08; 1.50 | 0.96 (0.94; 0.99; 0.98) | 0.05 (0.06; 0.05; 0.04) |
| `tile` | p99, µs | 169; 167; 144 | 160; 148; 145 | 6.46; 5.38; 4.61 | 0.89 (0.95; 0.89; 1.01) | 0.03 (0.04; 0.03; 0.03) |
| `ls-l` | median, ms | 18.4; 19.1; 18.7 | 18.1; 16.8; 17.0 | 47.7; 46.4; 41.4 | 0.91 (0.98; 0.88; 0.91) | 2.48 (2.59; 2.43; 2.21) |
| `ls-l` | p99, ms | 21.2; 24.0; 22.7 | 20.2; 20.3; 21.4 | 55.1; 52.2; 45.4 | 0.89 (0.95; 0.85; 0.94) | 2.30 (2.60; 2.18; 2.00) |
| `untar` | s | 6.21; 5.76; 6.38 | 9.37; 10.2; 10.1 | 3.07; 3.08; 2.60 | 1.63 (1.51; 1.77; 1.58) | 0.49 (0.49; 0.53; 0.41) |
| `cp-r` | s | 4.41; 5.09; 4.72 | 5.40; 5.87; 5.90 | 4.05; 3.34; 3.06 | 1.24 (1.22; 1.15; 1.25) | 0.71 (0.92; 0.66; 0.65) |
| `ls-lR` | ms | 718; 800; 768 | 996; 859; 919 | 325; 347; 303 | 1.20 (1.39; 1.07; 1.20) | 0.42 (0.45; 0.43; 0.39) |
| `rm-r` | s | 2.12; 1.90; 1.98 | 2.89; 2.56; 2.72 | 0.420; 0.474; 0.424 | 1.37 (1.36; 1.35; 1.37) | 0.21 (0.20; 0.25; 0.21) |

- **Every load gained on 0.5.0 in every round,** and no two ranges overlap but those of `job-starts`, whose first round was disturbed. The aim of twice MooseFS is met only there. `crowded-folder` is still at 0.37, and without it the mean would be 1.69.
- **Three rows were slower than 0.5.0 in all three rounds:** `ls-l` (0.91), `large-write` (0.95, and 0.88 in two rounds) and `tile` (0.96). The ranges of the first two do not overlap with 0.5.0's. None was traced. That an owner no longer forwards a large write early was expected to cost about 5%.
- **`first-stat` (0.93), `open-read` (0.99) and `first-read` (0.99) are behind within their ranges.** So is the p99 of `stat`. The p99 of `first-stat` gives 0.81.
- **A lone `first-read` shows no gain here.** It ranged from 391 to 1,601 MiB/s on a quiet host, and MooseFS's from 358 to 842. Eight streams gained 3.48 times, and 1.78 in the worst round.
- **The writing streams did not gain.** All journals share one disk here, and the three systems end up close together, so that disk may be the limit. We did not measure it bare.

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
