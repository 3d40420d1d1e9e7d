# Figures of release 0.6.0

These are all the runs that were made for the release on one machine. Each batch had a virtual machine of 32 cores (AMD EPYC) to itself, with 128 GiB, Linux 6.18 and 79 GB free on ext4.
Each run had a new local cluster. "Host" is how many processor-seconds the machine waited for its host, which was far from quiet in some runs. Release 0.5.0 is 8371325a, and the first version is 45dd56a. No run of Shoal failed a gate.

**The geometric mean of the release's four loads is 1.43 times that of 0.5.0, and 0.92 times MooseFS's. Render night's ratios are no better than those of 0.5.0 or the first version.**
The two sections on that come first. The rest is of earlier commits: 3f98a399 had 1.46 and 1.16 on another shape, and the batches before the work on speed showed no gain.

## The release's table

    all="shoal bench all --sync --keep --shape 3058 --mount ..."
    $all --rows write,write-16,create,create-16,mkdir,mkdir-16,first-stat,create-own,create-shared --duration 2s
    $all --rows stat,stat-16,miss,miss-16,open-read,open-read-16,tile,tile-16,ls-l,ls-l-16 --duration 1s
    $all --rows tree --files 1000
    $all --rows loads --duration 10s
    $all --rows streams

The new program made the load for all five systems, and [Performance](../docs/internals/performance.md#beside-moosefs-and-cephfs) describes them. The shape was picked before any run, and no other was tried. For the floor, 0.6.0's first command also had `--dir`.
The first round had e4347893 and one machine. The others had 8b9c7970, the release's last change to the code, and another machine. The floor was 351, 358 and 312 µs, so a `write` took 3.0, 2.8 and 3.5 times that.

| round | the order, with the host's waits |
| --- | --- |
| 1 | 0.6.0 (22), 0.5.0 (83), MooseFS (21), CephFS (1), disk (0) |
| 2 | disk (202), CephFS (2), MooseFS (251), 0.5.0 (291), 0.6.0 (69) |
| 3 | 0.5.0 (1), MooseFS (5), 0.6.0 (11), disk (0), CephFS (27), and part of CephFS again (688) |

**The host favoured 0.6.0 in the first two rounds, and spoiled the second.** The third is the fairest, and there the loads' mean is 1.11 times that of 0.5.0, and 0.80 times MooseFS's. So the medians flatter us.

In the first round CephFS did not get past `create` or `fresh-frames` in 150 s, which lost those two commands' other rows too. Later its rows ran in smaller commands, and those two did not finish in 30 and 45 s. We did not find out why.
Its `write`, `mkdir`, `first-stat` and loads are therefore of rounds 2 and 3 and the extra run. In round 3, seven calls of its `republished-tiles` took over 10 s.

A cell gives the runs in order. A ratio is of the medians, with each round's own in brackets, and above 1 it means that 0.6.0 is faster.

| workload | figure | 0.6.0 | 0.5.0 | MooseFS | CephFS | local disk | against 0.5.0 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `job-starts` | tasks/s | 15.7; 15.7; 15.9 | 11.1; 9.1; 14.3 | 9.85; 6.6; 8.79 | 2.3; 1.26; 0.877 | 338; 169; 355 | 1.41 (1.41; 1.73; 1.11) |
| `job-starts` | p99, ms | 1,160; 1,120; 1,110 | 1,690; 1,900; 1,220 | 1,650; 2,620; 1,760 | 7,080; 12,000; 18,300 | 68.2; 182; 65 | 1.51 (1.46; 1.70; 1.10) |
| `republished-tiles` | tasks/s | 84.2; 94.7; 88.3 | 61.1; 44.1; 65.9 | 73.3; 56.9; 81.8 | 14.8; 13.5; 7.63 | 245; 187; 299 | 1.45 (1.38; 2.15; 1.34) |
| `republished-tiles` | p99, ms | 331; 256; 279 | 390; 554; 369 | 346; 468; 312 | 1,380; 1,850; 3,410 | 97.5; 128; 74.4 | 1.40 (1.18; 2.16; 1.32) |
| `fresh-frames` | tasks/s | 91.1; 110; 89.4 | 80.6; 71.9; 99.4 | 132; 102; 141 |  | 415; 432; 566 | 1.13 (1.13; 1.53; 0.90) |
| `fresh-frames` | p99, ms | 279; 235; 264 | 268; 310; 209 | 169; 229; 161 |  | 54; 47.4; 36.4 | 1.02 (0.96; 1.32; 0.79) |
| `crowded-folder` | tasks/s | 965; 1,000; 834 | 532; 528; 728 | 2,020; 1,480; 2,490 | 213; 242; 53.2 | 11,800; 8,930; 13,100 | 1.81 (1.81; 1.89; 1.15) |
| `crowded-folder` | p99, ms | 101; 88.6; 103 | 244; 267; 181 | 56.6; 61.6; 48.8 | 363; 336; 1,690 | 21.2; 23.6; 20.4 | 2.42 (2.42; 3.01; 1.76) |
| `frames-sync` | MiB/s | 154; 222; 184 | 242; 225; 196 | 164; 161; 173 | 62.5; 68.2; 60.8 | 518; 365; 676 | **0.82** (0.64; 0.99; 0.94) |
| `frames-fsync` | MiB/s | 185; 199; 101 | 239; 178; 227 | 152; 161; 166 | 57.7; 67; 65.3 | 553; 341; 719 | **0.81** (0.77; 1.12; 0.44) |
| `large-write` | MiB/s | 121; 73.6; 141 | 101; 133; 106 | 79.9; 69.7; 81.1 | 31; 30.3; 32.2 | 792; 205; 1,080 | 1.14 (1.20; 0.55; 1.33) |
| `large-write-8` | MiB/s | 313; 142; 408 | 287; 405; 120 | 419; 249; 413 | 127; 120; 118 | 1,670; 960; 1,830 | 1.09 (1.09; 0.35; 3.40) |
| `first-read` | MiB/s | 771; 1,560; 562 | 452; 423; 400 | 776; 276; 750 | 377; 103; 463 | 13,000; 12,100; 15,000 | 1.82 (1.71; 3.69; 1.41) |
| `first-read-8` | MiB/s | 2,400; 3,110; 3,350 | 622; 574; 519 | 2,210; 1,050; 2,010 | 989; 745; 1,090 | 10,100; 17,500; 10,100 | 5.42 (3.86; 5.42; 6.45) |
| `write` | median, µs | 1,060; 1,020; 1,080 | 1,260; 1,540; 1,180 | 1,200; 1,350; 1,040 | 6,260; 6,910; 12,500 | 258; 594; 348 | 1.19 (1.19; 1.51; 1.09) |
| `write` | p99, µs | 2,490; 1,700; 1,720 | 2,050; 2,390; 1,810 | 1,710; 3,700; 1,570 | 8,090; 8,720; 22,900 | 459; 3,110; 537 | 1.19 (0.82; 1.41; 1.05) |
| `write-16` | median, µs | 1,970; 2,210; 1,840 | 2,560; 2,970; 2,410 | 3,490; 7,860; 3,230 | 15,500; 14,700; 39,600 | 1,070; 2,620; 1,000 | 1.30 (1.30; 1.34; 1.31) |
| `write-16` | p99, µs | 8,720; 5,050; 3,700 | 4,520; 5,110; 4,550 | 6,090; 19,300; 5,600 | 21,200; 19,000; 59,500 | 2,900; 10,700; 1,700 | **0.90** (0.52; 1.01; 1.23) |
| `create` | median, µs | 5,010; 4,030; 3,930 | 4,950; 5,540; 4,820 | 3,130; 3,130; 2,820 |  | 442; 688; 1,290 | 1.23 (0.99; 1.37; 1.23) |
| `create` | p99, µs | 7,570; 6,420; 5,870 | 6,910; 7,500; 6,490 | 5,110; 5,210; 4,330 |  | 705; 3,570; 1,780 | 1.08 (0.91; 1.17; 1.11) |
| `create-16` | median, µs | 8,980; 9,240; 8,060 | 9,900; 11,500; 9,830 | 11,100; 15,200; 9,760 |  | 1,650; 5,050; 1,790 | 1.10 (1.10; 1.24; 1.22) |
| `create-16` | p99, µs | 20,100; 15,100; 12,900 | 13,100; 15,700; 13,600 | 17,300; 24,600; 15,500 |  | 3,050; 15,500; 4,820 | **0.90** (0.65; 1.04; 1.05) |
| `mkdir` | median, µs | 3,060; 2,510; 2,310 | 3,180; 3,740; 3,100 | 442; 569; 397 | 1,250; 1,340; 3,310 | 31.1; 54; 28.5 | 1.27 (1.04; 1.49; 1.34) |
| `mkdir` | p99, µs | 5,700; 3,590; 3,590 | 4,330; 5,440; 4,050 | 721; 2,280; 668 | 2,520; 2,510; 12,300 | 111; 246; 76.3 | 1.21 (0.76; 1.52; 1.13) |
| `mkdir-16` | median, µs | 4,620; 6,000; 3,750 | 5,900; 6,950; 5,510 | 2,490; 3,470; 2,310 | 7,240; 6,850; 23,100 | 39.2; 70.1; 39.9 | 1.28 (1.28; 1.16; 1.47) |
| `mkdir-16` | p99, µs | 11,600; 12,300; 7,570 | 8,720; 9,830; 7,440 | 4,590; 7,600; 4,180 | 44,300; 28,300; 90,700 | 4,060; 10,700; 126 | **0.75** (0.75; 0.80; 0.98) |
| `first-stat` | median, µs | 108; 96.3; 95.7 | 82.4; 87; 72.7 | 241; 259; 228 | 5,050; 5,510; 3,460 | 3.38; 3.33; 3.12 | **0.86** (0.76; 0.90; 0.76) |
| `first-stat` | p99, µs | 557; 410; 356 | 391; 451; 379 | 532; 680; 453 | 34,600; 7,140; 9,760 | 5.28; 5.63; 6.21 | **0.95** (0.70; 1.10; 1.06) |
| `create-own` | files/s | 4,010; 3,030; 5,340 | 4,580; 2,620; 4,640 | 2,940; 1,110; 3,460 |  | 13,200; 4,410; 15,400 | **0.88** (0.88; 1.16; 1.15) |
| `create-own` | p99, ms | 31.5; 37.2; 20.7 | 20.7; 36.2; 20.8 | 45.9; 98; 30.8 |  | 8.03; 34.1; 6.62 | **0.66** (0.66; 0.97; 1.00) |
| `create-shared` | files/s | 911; 864; 1,030 | 848; 637; 808 | 2,120; 815; 2,240 |  | 8,580; 2,940; 8,820 | 1.13 (1.07; 1.36; 1.27) |
| `create-shared` | p99, ms | 93.8; 104; 80.2 | 105; 197; 113 | 50.3; 142; 48 |  | 24.2; 63.2; 24.8 | 1.20 (1.12; 1.89; 1.41) |
| `stat` | median, µs | 87; 80.9; 70.7 | 68.6; 78.3; 69.1 | 225; 249; 201 | 1,160; 1,270; 1,070 | 2.19; 3.01; 2.16 | **0.85** (0.79; 0.97; 0.98) |
| `stat` | p99, µs | 291; 274; 228 | 225; 262; 222 | 934; 864; 799 | 1,690; 1,610; 1,520 | 4.48; 5.66; 3.42 | **0.82** (0.77; 0.96; 0.97) |
| `stat-16` | median, µs | 172; 195; 166 | 161; 186; 163 | 1,220; 1,490; 1,220 | 6,130; 6,160; 5,600 | 2.99; 3.17; 2.9 | **0.95** (0.94; 0.95; 0.98) |
| `stat-16` | p99, µs | 717; 1,900; 676 | 897; 1,550; 705 | 2,980; 4,460; 2,880 | 11,100; 11,500; 10,200 | 8.13; 6.66; 6.5 | 1.25 (1.25; 0.82; 1.04) |
| `miss` | median, µs | 2.42; 3.25; 2.37 | 34.3; 39.7; 36.4 | 199; 238; 216 | 1,570; 1,410; 1,430 | 1.73; 2.42; 1.7 | 15 (14.2; 12.2; 15.4) |
| `miss` | p99, µs | 5.31; 5.5; 4.19 | 148; 159; 144 | 471; 770; 467 | 2,150; 2,200; 1,970 | 3.25; 4.67; 3.25 | 27.9 (27.9; 28.9; 34.4) |
| `miss-16` | median, µs | 3.09; 3.36; 2.83 | 2,360; 2,850; 2,440 | 4,010; 4,590; 3,930 | 10,100; 10,200; 9,240 | 2.4; 2.45; 1.89 | 790 (764; 848; 862) |
| `miss-16` | p99, µs | 8.03; 13.5; 11.5 | 13,700; 18,600; 14,700 | 24,600; 29,200; 24,000 | 56,400; 56,400; 49,300 | 6.72; 5.09; 5.21 | 1,280 (1,710; 1,380; 1,280) |
| `open-read` | median, µs | 352; 379; 371 | 324; 373; 348 | 350; 381; 315 | 1,380; 1,340; 1,260 | 6.94; 9.6; 6.78 | **0.94** (0.92; 0.98; 0.94) |
| `open-read` | p99, µs | 741; 864; 868 | 774; 811; 823 | 627; 623; 705 | 2,100; 1,880; 1,770 | 17; 49.9; 18.4 | **0.94** (1.04; 0.94; 0.95) |
| `open-read-16` | median, µs | 713; 741; 766 | 831; 1,140; 741 | 2,490; 2,740; 2,390 | 7,540; 6,880; 6,980 | 8.89; 10.6; 9.09 | 1.12 (1.17; 1.54; 0.97) |
| `open-read-16` | p99, µs | 1,450; 1,580; 1,530 | 2,290; 3,850; 1,690 | 4,620; 5,080; 4,550 | 13,000; 12,100; 12,500 | 17.9; 45.1; 16.9 | 1.50 (1.58; 2.44; 1.10) |
| `tile` | median, µs | 36.6; 42.8; 41.5 | 48.9; 44; 39.4 | 1.57; 2.45; 1.46 | 1.98; 1.62; 1.66 | 1.66; 2.21; 1.26 | 1.06 (1.34; 1.03; 0.95) |
| `tile` | p99, µs | 142; 166; 177 | 198; 167; 136 | 4.54; 6.24; 4.35 | 4.8; 4.51; 4.83 | 3.55; 4.86; 2.91 | 1.01 (1.39; 1.01; 0.77) |
| `tile-16` | median, µs | 90.1; 92.2; 95.2 | 97.3; 94.2; 87 | 2.06; 2.29; 1.84 | 2.05; 1.94; 1.88 | 1.57; 2.01; 1.57 | 1.02 (1.08; 1.02; 0.91) |
| `tile-16` | p99, µs | 412; 408; 446 | 487; 750; 389 | 4.67; 4.96; 4.22 | 5.12; 4.61; 4.25 | 3.13; 4.45; 3.23 | 1.18 (1.18; 1.84; 0.87) |
| `ls-l` | median, ms | 16.7; 17.8; 18.7 | 21; 19.1; 16.1 | 45.1; 50.1; 42.2 | 122; 99.6; 104 | 0.569; 0.729; 0.492 | 1.07 (1.26; 1.07; 0.86) |
| `ls-l` | p99, ms | 20.1; 20.7; 24.1 | 24; 22.8; 20.1 | 52.4; 63.4; 48.5 | 133; 110; 115 | 1.74; 1.91; 1.12 | 1.10 (1.19; 1.10; 0.83) |
| `ls-l-16` | median, ms | 41.7; 42.7; 43 | 54.5; 50.1; 43.3 | 238; 292; 246 | 579; 566; 583 | 0.791; 0.852; 0.778 | 1.17 (1.31; 1.17; 1.01) |
| `ls-l-16` | p99, ms | 50.3; 49.3; 50.3 | 65; 62.7; 49.5 | 250; 312; 260 | 621; 587; 608 | 8.78; 18.7; 8.78 | 1.25 (1.29; 1.27; 0.98) |
| `untar` | s | 6.46; 6.69; 6.8 | 12; 12.1; 9.36 | 2.81; 2.98; 3.25 | 4.66; 4.13; 4.34 | 0.0432; 0.05; 0.042 | 1.79 (1.86; 1.81; 1.38) |
| `cp-r` | s | 4.37; 4.76; 4.32 | 7.31; 6.63; 5.52 | 3.26; 3.44; 3.67 | 8.82; 8.21; 7.97 | 0.0406; 0.0695; 0.0396 | 1.52 (1.67; 1.39; 1.28) |
| `ls-lR` | s | 0.678; 0.684; 0.612 | 1.44; 1.36; 0.956 | 0.324; 0.359; 0.354 | 5.94; 5.42; 5.56 | 0.011; 0.0168; 0.011 | 2.01 (2.12; 1.99; 1.56) |
| `rm-r` | s | 1.82; 1.9; 1.7 | 3.67; 2.97; 2.6 | 0.426; 0.477; 0.479 | 4.3; 4.04; 9.03 | 0.128; 0.206; 0.151 | 1.63 (2.02; 1.56; 1.53) |

What the rows that are slower than 0.5.0 bought:

| row | how sure the loss is | what it bought |
| --- | --- | --- |
| `first-stat` 0.86, `stat` 0.85, `stat-16` 0.95, `open-read` 0.94 | Each was slower in all three rounds, though the last three by only 2 to 6% in the third. | Nothing known. It may be the price of [kept names](kept-names.md), which make `miss` 15 times as fast, but `stat` and `open-read` were level on 3f98a399, which had those. |
| `frames-sync` 0.82, `frames-fsync` 0.81 | The first was slower in all three rounds, and the second in two. Both were level on 3f98a399. | Nothing known. |
| The p99 of `mkdir-16`, 0.75 | It was slower in all three rounds, and its median faster. | Nothing known. |
| `create-own` 0.88, and the p99 of it, `write-16` and `create-16` | The first round alone has a clear loss. | Nothing known. |

The benchmark has threads, so its `large-write` has no [chains](long-writes.md). There was no time for the zoned network, busy workers, the mounts' processor time for each task, or large shards through a handoff. The first version ran only render night.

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
[Performance](../docs/internals/performance.md#beside-moosefs-and-cephfs) says what MooseFS promises less. The zoned network, other shapes, the rows with 16 callers, `create-own` and `create-shared` were not run.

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

## Render night on one machine, as the manual gave it

On one machine, from 6 to 60 nodes and back, the p99 of a task's wait rose 1.1 to 1.7 times while growing, and 1.1 to 1.3 times while shrinking. **The goal of 1.2 is missed in three runs of four.** Every gate held.

| network | steady median, s | steady p99, s | growing (worst 30 s) | shrinking (worst 30 s) | longest call, s | tasks per CPU-second |
| --- | --- | --- | --- | --- | --- | --- |
| Flat, while the host took 8% | 2.5 | 5.9 | 1.67 (1.88) | 1.28 (1.44) | 0.28 | 0.30 |
| Flat | 1.7 | 3.4 | 1.13 (1.19) | 1.07 (1.15) | 0.22 | 0.39 |
| Flat, once drawn in the README | 2.1 | 4.1 | 1.28 (1.48) | 1.07 (1.09) | 0.21 | 0.33 |
| Zoned | 3.1 | 9.0 | 1.48 (1.64) | 1.23 (1.40) | 0.24 | 0.27 |

- **Method.** Commit b313bf27 ran three tasks a second on nine mounts, with frames of 10 to 25 MB that were all kept, and 2 GiB of textures. Growing took about 31 s and shrinking about 90 s, and each window stayed open for 30 s more. The bucket was sent 1.02 to 1.05 times the bytes that it held at the end.
- **Machine.** It was a virtual one of 32 cores (AMD EPYC), of which the night's nodes had 12. Journals and caches were in memory, so a sync cost nothing. The processor time is the whole machine's, in the steady phase.
- **The ratios are rough.** Each row is one resize on a small tree, with 180 to 400 tasks in a window. That commit's mounts also polled for requests, which today's do not. The journal has [the commands and the pooled figures](#render-night-at-full-size).
