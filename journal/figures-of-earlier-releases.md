# Figures of releases 0.1.0 to 0.3.0

These measurements once stood in the manual. Each names its commit: check that out to repeat it. The warm reads and program starts of 0.1.0 were
[faster](direct-reads.md#what-it-costs) than those of 0.2.0, and its changes were slower. Its render night deleted its frames, wrote them in larger pieces and opened
fewer files, which [flattered Shoal](true-benchmark.md). The first section is of 0.3.0, "Across zones" and "With machines that half work" are of 0.2.0, "Tiering" is of both, and the rest is of 0.1.0.

## Release 0.3.0 beside 0.2.0

Release 0.2.0 and commit `5375fcd` of 0.3.0 ran in turn, three times, on a virtual machine of 32 cores that ran nothing else. Its host made the first run of 0.2.0 wait for 667 processor-seconds, and the others for 32 to 226.

    shoal bench render-night --seed 1
    go test ./internal/frontend/mount -run '^$' -bench Mount/shoal

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| a task's steady wait, median, s | 0.89, 1.10, 0.94 | 1.70, 2.01, 2.42 |
| its p99, s | 1.42, 1.72, 1.47 | 2.25, 2.84, 3.43 |
| p99 while growing, against steady | 1.00, 1.01, 0.94 | 1.05, 1.56, 2.41 |
| p99 while shrinking | 6.88, 1.04, 1.15 | 1.09, 0.96, 1.29 |
| `stat` six folders deep, µs | 3, 3, 3 | 42, 40, 42 |
| a warm read of 10 KB, µs | 38, 32, 33 | 60, 62, 59 |
| open, read and close, µs | 148, 116, 126 | 244, 226, 228 |
| a write of 7.5 KB, µs | 1,421, 1,063, 1,099 | 1,215, 1,340, 1,285 |

Every run held its gates at 16 tasks a second. The added wait is nearly all in starting a program, whose failed look-ups each ask the mount. [Names](names.md) says why.

## Across zones

Five nodes of 4 cores, a store, and one worker of 8 cores with four mounts each had a virtual machine. A round trip took 9.0 to 9.5 ms between zones and 1.5 to
1.8 ms within one, which is about ten times a cloud region's, and a sync 0.13 ms. Commit `c6f1948` of release 0.2.0, release 0.1.0 and MooseFS 3.0.117 with `O_SYNC` ran on the same
machines in turn. Every gate held.

    shoal bench lone --rounds 5 --mount $mounts --addr NODE --admin-credential FILE --zone a --disk FOLDER

| median of one run, ms | 0.2.0, owner in another zone | over the floor of 9.17 ms | 0.1.0 | MooseFS |
| --- | --- | --- | --- | --- |
| 4 KiB write | 12.0 | 1.31 | 20.1 | 50.9 |
| `chmod` | 12.0 | 1.31 | 48.7 | 32.0 |
| create | 12.0 | 1.30 | 39.5 | 21.3 |
| rename | 12.8 | 1.40 | 49.3 | 42.5 |
| unlink | 12.6 | 1.38 | 49.7 | 21.4 |
| `mkdir` | 40.3 | 4.40 | 63.8 | 32.2 |

The floor is one round trip to the nearest other zone and one sync. The last two columns mix owners in every zone.

    shoal bench loads --duration 10s --mount $mounts

| tasks a second, one run | 0.2.0 | 0.1.0 | MooseFS |
| --- | --- | --- | --- |
| `job-starts` | 44 | 83 | 0.42 |
| `republished-tiles` | 3.5 | 2.7 | 0.73 |
| `fresh-frames` | 12.4 | 9.5 | 3.7 |
| `crowded-folder` | 217 | 313 | 144 |

    shoal bench render-night --mount $mounts --rate 1 --workers 32 --frame-size 10MB-25MB --textures 32 --assets 600 --warm-up 15s --duration 45s

| three alternated runs of 32 to 51 tasks | 0.2.0 | 0.1.0 |
| --- | --- | --- |
| median wait, s | 9.5, 8.8, 8.8 | 11.2, 13.7, 10.4 |
| slowest task, s | 37, 37, 38 | 54, 63, 59 |

These runs are too short for a p99. A task's wait is mostly its frame, at one round trip for each of up to 3,000 writes.

## Beside other file systems

Release 0.1.0 was far ahead where caches answer, and ahead on first reads. On writes it was behind, unless many threads each waited for
their own sync. It met 7 of these 16 goals.

Each figure is the median of three runs on new clusters, with the worst in brackets. The ratio is Shoal's median speed over the
best peer's median, and in brackets over the best run of any peer. [Benchmarks](../docs/internals/benchmarks.md) defines the workloads.

| through the mount | Shoal | MooseFS | SeaweedFS | CephFS | ext4 | ratio | goal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| render night, tasks/s | 58 (57) | 13 (12) | 6.6 (4.8)† | 2.6 (1.6) | 1,052 (1,026) | 4.6 (4.5) | 3: met |
| its p99 wait, ms | 475 (479) | 1,337 (1,367) | 2,630 (3,109)† | 7,605 (7,919) | 21 (22) | 2.8 (2.7) | 3 |
| job start, tasks/s | 729 (717) | 16 (14) | 9.6 (6.4) | 3.2 (3.2)‡ | 2,170 (2,074) | 46 (46) | 2: met |
| texture reads, tasks/s | 3,498 (3,411) | 1,298 (810) | 44 (31)† | 20 (2.5) | 9,749 (9,542) | 2.7 (2.4) | 2: met |
| writing a frame, mean ms | 211 (348) | 87 (100) | 92 (110) | 111 (126) | 2.9 (3.0) | 0.41 (0.32) | 2 |
| reading a fresh frame, mean ms | 11.1 (11.1) | 11.5 (13.4) | 65 (66) | 99 (122) | 0.4 (0.5) | 1.0 (0.89) | 2 |
| `stat`, µs | 3.0 (3.1) | 222 (261) | 3.0 (3.0) | 1,327 (1,548) | 2.2 (3.1) | 1.0 (1.0) | half of ext4's speed: met |
| `miss`, µs | 2.5 (3.3) | 216 (228) | 537 (573) | 1,663 (1,925) | 1.7 (2.5) | 87 (80) | half of ext4's speed: met |
| `first-stat`, µs | 83 (106) | 253 (266) | 610 (664) | 9,503 (10,354) | 2.3 (3.2) | 3.0 (2.8) | 2: met |
| `create`, ms | 4.5 (5.0) | 3.3 (3.6) | 9.8 (11) | 12 (13) | 1.1 (1.1) | 0.75 (0.70) | 2 |
| `create-own`, a second | 5,974 (5,176) | 2,884 (2,204) | 2,379 (1,890) | 532 (278) | 18,801 (15,681) | 2.1 (1.8) | 4 |
| `create-shared`, a second | 920 (906) | 2,009 (1,840) | 542 (480) | 178 (-)‡ | 8,252 (7,911) | 0.46 (0.42) | 2 |
| `frames-sync`, MiB/s | 266 (257) | 172 (138) | 99 (86) | 50 (47) | 650 (629) | 1.5 (1.5) | 2 |
| `frames-fsync`, MiB/s | 261 (189) | 562 (430) | 689 (598) | 386 (291) | 2,106 (1,887) | 0.38 (0.25) | 1 |
| `open-read`, µs | 49 (55) | 430 (451) | 1,180 (1,196) | 1,401 (1,475) | 7.0 (8.7) | 8.8 (7.9) | 4: met |
| `first-read`, MiB/s | 1,208 (1,180) | 706 (590) | 342 (169) | 20 (12) | 13,695 (12,458) | 1.7 (1.6) | 2 |

† Failed the stale gate in every run. Two whole nights also failed as lost, and one of those as corrupt.
‡ One run had a call of over 10 s. The dash is another that did not end within 25 s. Every other run held every gate.

### Commands and machine

    shoal dev up --dir D --mounts 4 --detach
    mounts=D/mnt/0,D/mnt/1,D/mnt/2,D/mnt/3

    shoal bench WORKLOAD --mount $mounts --keep --duration 3s --bytes 1GiB
    shoal bench render-night --mount $mounts --keep --closed-loop --workers 16 --frame-size 2MB-5MB --assets 500 \
        --textures 64 --texture-size 4MiB --kept-frames 4 --warm-up 3s --duration 10s

On each cluster the ten single calls ran first, in the table's order, and then render night and its parts. Times of single calls are medians.

| for | other flags |
| --- | --- |
| both frame rows | `--part composite --warm-up 1s --duration 4s` |
| texture reads | `--part textures --duration 4s` |
| job start | `--part start --duration 5s` |
| `stat`, `miss`, `open-read` | `--duration 1s` |
| render night and its parts on ext4 | `--warm-up 1s --duration 2s` |
| CephFS, which otherwise takes too long to set up and read back | `--files` of 100 for `first-stat`, 3 for `create`, 256 for `create-own` and 64 for `create-shared`; `--bytes 128MiB` for `first-read` |

One virtual machine ran the load, the mounts and all servers: 32 AMD EPYC cores, 126 GiB, Linux 6.18, one ext4 disk. The five
systems took turns on it, with Shoal at commit `769ae50`. Frames are a fifth of the full job's size. JuiceFS was not measured.

The host has other tenants. They held up the peers' first and third turns, in which the cores waited for the host for 12 to 15%
as long as they ran. In every other turn that was under 1%, so **the ratio in brackets is the fairer one**. The same goals are met by
either. The runs are short: they show bursts and not sustained rates. A job start on a peer rests on 16 to 80 tasks.

| system | servers | acknowledges a write | seen from another mount |
| --- | --- | --- | --- |
| Shoal | 6 nodes, mutual TLS, a bucket with 50 to 200 ms of delay | once two zones have synced it, with or without `fsync` | at once |
| MooseFS 3.0.117 | 1 master; 3 chunk servers, goal 2, `HDD_FSYNC_BEFORE_CLOSE=1` | from the client's buffer. After `fsync` two servers have it, and sync it after replying. Renames are not synced | names and attributes can be 1 s old |
| SeaweedFS 4.18 | 1 master; 1 filer on LevelDB; 3 volume servers, replication 001 | from the client's buffer. Nothing is synced | `stat` and open files can be stale |
| CephFS 16.2.15 | 3 BlueStore OSDs on files, size 3; 2 active MDS; `ceph-fuse` | from the client's buffer. After `fsync` three OSDs have synced it. Renames are journaled later | cached data can be stale after a write in place |

The peers' clients have their default options, and no peer encrypts.

### Release 0.1.0 beside MooseFS

Commit `41de8aa` and MooseFS took three turns each on a like machine whose host was quiet, with the same commands and no other workload
before them. MooseFS was faster here than in the table, and Shoal about the same. Every run held every gate.

| | Shoal | MooseFS | ratio |
| --- | --- | --- | --- |
| render night, tasks/s | 58 (55) | 14.4 (14.0) | 4.0 |
| its p99 wait, ms | 494 (762) | 1,158 (1,221) | 2.3 |
| writing a frame, mean ms | 190 (215) | 68 (98) | 0.36 |
| reading a fresh frame, mean ms | 10.7 (17.4) | 8.6 (16.9) | 0.80 |
| `stat`, µs | 2.9 (2.9) | 198 (228) | 68 |

### The missed goals

The profiles and limits are from earlier commits, on like machines that were mostly busy with other work. The journal has every attempt on
[writes](../journal/write-path.md), [creates](../journal/creates-through-fuse.md) and [reads](../journal/read-path.md).

| goal | where the time goes | limit | tried |
| --- | --- | --- | --- |
| the three rows that write frames, and so the p99 of render night | Each `write` is a commit, where without `O_SYNC` the peers only fill a buffer. Frames are about 60% of a task's wait. With journals on `tmpfs` the rate was 2.3 times as high | Three copies, and then the bucket's, share this one disk. Six journals alone, with no network, owner or mount, take 360 to 430 MiB/s. The goals need 350 with `O_SYNC`, and 690 to 1,060 without | Two copies: 9% faster, but a lost zone leaves one. `O_DIRECT`: a fifth less wait, but fresh reads a quarter slower. Larger journal files, two syncs in flight: 10% at most. Fewer hand-offs and copies: kept |
| `create` | Three commits of about 0.7 ms, three look-ups of 0.2 ms, and 14 FUSE requests of 45 µs | Three commits in a row, at 0.3 to 0.5 ms each on the bare disk. The goal is 1.7 ms in all | Spinning before a sleep: slower. Presuming the look-ups: 0.5 ms less, but wrong through bind mounts |
| `create-own` | Of the nodes' CPU, 23% is Go's scheduler, 18% sockets and 11% the disk | The goal needs 35,000 commits a second. The journals alone make 37,000 to 67,000 | Sixteen batches in flight: more CPU. Socket calls past the scheduler: no less time |
| `create-shared` | The kernel holds the directory's lock across the commits of the create and the rename | One change at a time on each mount. At 1.1 to 1.9 ms a commit, four mounts can make 1,050 to 1,800 files a second | Answering a create before its commit: 1.6 times the rate, but inotify reported files that were never made. Taken out |
| `first-read`, fresh frames | The reader waits 0.4 ms for the kernel to copy each MiB, and 3 to 15 ms for a file's first. That first wait is half of a fresh frame | That copy allows 2,500 MiB/s. The owner reads, sums and encrypts a whole MiB before the mount can start on it, and an unflushed file has one source | Reading from the owner, 1 MiB of kernel read-ahead, and streams that pass by both caches: kept. 4 MiB of read-ahead: slower |

FUSE over io_uring was not built or measured. The test machines' kernels have it switched off, and `fuse.enable_uring` is a setting of the whole machine.

## Against the first version

Commit `37a33c6` runs twice as many tasks a second as `first-version`, which is commit `45dd56a`, and its steady p99 wait is a third shorter. The main
number, the ratio during a resize, is no better: the steady wait fell further than the wait during a change did.

Each figure is the median of five alternating runs, with the worst in brackets. Every run held every gate.

| render night on four mounts, through 6, 12 and 6 nodes | `first-version` | `37a33c6` |
| --- | --- | --- |
| steady p99 wait of a task, ms | 904 (1,075) | 612 (965) |
| growing: p99 in ms | 798 (920) | 642 (1,139) |
| growing: against steady | 0.88× (0.97×) | 1.05× (1.18×) |
| shrinking: p99 in ms | 927 (2,802) | 687 (2,161) |
| shrinking: against steady | 1.03× (**2.61×**) | 1.12× (**3.64×**) |
| seconds to grow, and to shrink | 4.4 (4.6), 4.4 (8.9) | 5.0 (5.4), 5.4 (6.5) |
| longest call, ms | 207 (903) | 215 (233) |
| tasks per CPU-second | 2.47 (1.74) | 3.31 (2.52) |
| back to back on six nodes, tasks a second | 28 (15) | 55 (48) |

The figures in bold miss the goal of 1.5×, as did two of the first version's runs and one of the newer one's. In that one, frames were
written slowly, for a reason that we do not know. A window of change has about 500 tasks, so a few slow ones decide its p99.

    shoal dev up --dir D --mounts 4 --journal-size 2GiB --detach
    shoal bench render-night --dir D --keep --frame-size 2MB-5MB --rate 16 --duration 40s
    shoal bench render-night --dir D --keep --frame-size 2MB-5MB --closed-loop --workers 16 --warm-up 5s --duration 10s

Each run had a new cluster, and its own commit's build of the load, which makes the same calls in both. Frames are a fifth of full size. One
otherwise idle virtual machine ran everything: 32 AMD EPYC cores, 126 GiB, Linux 6.18. The host's other tenants held up the first pair of runs,
which gave most of the worst figures, but not the 3.64×. [The journal](../journal/first-version.md#measured-against-it) has every run.

## On separate machines

These are of commit `769ae50`, on virtual machines 0.7 ms apart. Each machine's traffic passes through one thread, which is usually the
limit. So beside each figure is that of a bare TCP program with the same connections: 100 bytes asked and 200 answered, or 1 MiB answered.
Each of up to 40 load machines, of 4 cores, ran the following. Rates are added up, and a p99 is the median machine's.

    shoal bench metadata|cached-read $cluster --clients C --threads T --duration 8s --start-at TIME

[Scaling](#render-night-on-separate-machines) has render night with 4,000 clients, and with a node killed.

### Six nodes of 8 cores

`metadata` has 100,000 keys in all, uneven ones for each machine, and 10% changes. No client cache answers.

| machines × clients × threads on each | operations a second | median, p99 | a node's cores | bare |
| --- | --- | --- | --- | --- |
| 10 × 1 × 64 | 311,000 | 1.7 ms, 6.2 ms | 1.8 | 347,000, with a p99 of 4.3 ms |
| 10 × 1 × 80, three runs | 363,000 to 367,000 | 1.8 ms, 6.7 to 6.8 ms | 1.9 | |
| 20 × 1 × 128 | 660,000 | 3.0 ms, 13 ms | 2.2 | |
| 40 × 100 × 100 | 264,000 | 9.2 ms, 81 ms | 2.6 | 372,000, with a p99 of 51 ms |

The goal is 300,000 a second with a p99 under 5 ms above the round trip. The rate is met. The p99 is 5.5 ms above an idle round trip, and 1.9 ms
above the bare one under the same load: it falls among the changes, which take a second round trip and a sync. With 4,000 clients
no two requests share a packet, and the rate misses by 12%.

`cached-read` gave 5.35 and 5.36 GB/s in two runs, where bare TCP gave 6.0. The nodes sent over a third more than was read, since a read at the start of a
file sets off read-ahead. They sent 0.86 to 0.95 GB/s for each core that they used, against a goal of 1, and the nodes below sent 1.2. In a profile 31% was system calls, 22% copying, 18% encryption and 5% checksums.

### 6, 20 and 60 nodes

4,000 clients, and nodes of 4 cores. Each figure is one run.

| nodes | `metadata`, a second | of linear | of bare | `cached-read`, GB/s | of linear | of bare |
| --- | --- | --- | --- | --- | --- | --- |
| 6 | 167,000 | | 48% of 345,000 | 4.75 | | 66% of 7.25 |
| 20 | 432,000 | 78% | 53% of 814,000 | 15.3 | 97% | 71% of 21.6 |
| 60 | 931,000 | 56% | 79% of 1,177,000 | 18.0 | 38% | 75% of 24.1 |

The goal of 80% of linear is met only by reads at 20 nodes. At 60 the 40 load machines are the limit: bare TCP reaches only a third of
linear there itself. A load machine had 100 `metadata` threads, and 200 at 60 nodes. For `cached-read` it had 4, 12 and 32.

## 20,000 clients, 300 nodes and 5 billion files

This is arithmetic, from release 0.1.0's figures at 4,000 clients, 60 nodes and 50 million files. The first row breaks first.

| what | grows with | at that size | so |
| --- | --- | --- | --- |
| following a move | holders × shards moved | 8 cores let 20,000 holders follow each second. A day node that gives up 167 shards, each with 20,000 holders, needs 167 s | A handoff waits 20 s at most, so the rest go unpaced. Resize in steps, or from 50 day nodes |
| a node joining | clients | 40,000 TLS handshakes within 10 s | Five times the rate that takes a 4-core node seconds. It takes shards after 15 s regardless |
| recalling a key that every client holds | holders | about 0.4 s | That is if the owner tells them all. It shares them out among up to 155 other nodes. All 20,000 then [look it up again](../journal/relayed-leases.md) at that one owner |
| metadata | files | 0.5 TB in the bucket, and 5 million files a shard | It fits the caches of 300 nodes, at 1.7 GB each. Six nodes need 85 GB each, or a cold look-up costs a GET |
| nodes' heartbeats, in 0.3.0 | nodes × nodes | At least 7 MB/s from each node, and 2 GB/s in all | Two thirds or more cross zones, where they may be [charged for](../docs/reference/sizing.md#cost) |
| clients' heartbeats | clients × nodes | 27,000 renewals a second at each node, in 750 batches | Under half a core |
| connections | clients × nodes | 40,000 at each node, at about 30 KB a client; 600 at each client | Raise the nodes' limit of open files |
| balance | shards / nodes | 3 or 4 shards a node | The fullest node has 17% over the mean, and one hot directory is on one node |

## With machines that half work

These are single runs of release 0.2.0, on one machine of 32 cores that others kept at a load average of 100 to 250, with each process in a network namespace. They show stalls, and say little about percentiles.
Four mounts ran render night at 2.5 tasks a second, with frames of 100 to 400 KB, on six nodes. One node had each [fault](../docs/manual/troubleshoot.md#a-node-is-kept-out-of-service) in turn. Every gate held.

| fault | `status` named it after | longest call |
| --- | --- | --- |
| incoming packets of over 1,400 bytes are lost | 4 s | 2.7 s |
| a fifth of incoming packets are lost | 18 s; in other runs never | 2.2 s |
| its link is down for 4 s of every 8 | 1 s | 2.9 s |
| it is stopped for 0.9 s of every second | 12 s | 0.9 s |
| its journal disk hangs | 5 s | 0.3 s |
| no worker can reach it | 8 s | 4.8 s |
| one worker cannot reach it | 7 s | 3.0 s |

When twelve nodes joined, five of them faulty, four got nothing. The one that lost a fifth of its incoming packets was admitted, and the longest call was 1.6 s, against 0.2 s with sound joiners.

## Render night on separate machines

![Task wait, throughput and node count through 6, 60 and 6 nodes](render-night.svg)

4,000 Go clients on 40 virtual machines hold leases on 2 million files, and start 700 tasks a second. That is half of the six
nodes' peak: with `--closed-loop --think 1s` they ran 1,344. Six nodes of 8 cores are joined by 54 of 4 cores, which are then
drained. Machines are about 1 ms apart, and their clocks were set within a few. The bucket is the stand-in store on one machine, so
frames are a two-hundredth of full size and assets have up to 4 KiB. The load writes 64 MB/s and reads 775.

    plan="--workers 4000 --rate 700 --frame-size 50KB-125KB --misses 2000 --textures 512 --texture-size 4MiB --tiles 64 --shots 64"
    shoal bench render-night $cluster --setup-only --tree assets --assets 2000000 --largest-asset 4KiB $plan
    shoal bench render-night $cluster --setup-only --tree T --assets-of assets $plan
    shoal bench render-night $cluster --tree T --share I/40 --clients 100 --client-cache 16MiB --zone a,b,c \
        --start-at TIME --warm-up 25s --duration 155s --json shareI.json
    shoal bench merge share*.json --clock-skew 20ms

Runs 1 to 4 are all those of commit `769ae50`. The fourth had a node killed at 60 nodes, and started again. Run 5, in the picture, is the only one of
`0b72618`. It was on other machines of the same kind, with logging of slow calls added.

| | 1 | 2 | 3 | 4 | 5 | goal |
| --- | --- | --- | --- | --- | --- | --- |
| steady p99 wait of a task | 374 ms | 387 ms | 438 ms | 385 ms | 360 ms | |
| growing, against steady | **1.55×** | 1.00× | 0.93× | **2.05×** | 1.14× | 1.5× |
| at 60 nodes | 0.58× | 0.58× | 0.50× | 1.83× | 0.66× | |
| shrinking | 1.23× | 1.11× | 1.04× | 0.93× | 0.91× | 1.5× |
| both, counting only tasks due before the change had ended | 1.74×, 1.55× | 1.10×, 1.20× | 1.02×, 0.91× | 2.83×, 0.89× | 1.26×, 0.86× | |
| longest call, growing | 915 ms | 360 ms | 520 ms | **1.50 s** | 286 ms | 1 s |
| longest call, shrinking | **1.43 s** | **1.21 s** | **1.13 s** | **1.01 s** | 265 ms | 1 s |
| with a node killed: p99, and longest call | | | | 7.63×, 3.33 s | | 10 s |
| from joining until balanced | 27 s | 28 s | 27 s | 27 s | 28 s | 30 s |
| draining 54 nodes | 35 s | 29 s | 28 s | 40 s | 21 s | |
| p99 handoff pause, growing and shrinking | 35, 25 ms | 30, 30 ms | 30, 30 ms | 25, 25 ms | 21, 18 ms | 50 ms |
| bucket GETs a second: steady, growing, shrinking | 0, 0.1, 6 | 0, 0.1, 6 | 2, 0.1, 6 | 31, 2, 12 | 0.7, 0.8, 6 | under 1% of 54,000 reads |
| thousand revocations a second: growing, at 60, shrinking | 5.4, 5.4, 5.6 | 5.5, 6.3, 5.9 | 5.3, 5.6, 6.1 | 5.6, 6.5, 6.1 | 5.7, 6.1, 5.7 | no rise |

Every gate held. The figures in bold miss their goals. Most come from stalls of 1 to 1.5 s that also occur while nothing moves:
in run 3 the longest call came 35 s after the drain, and run 4 had one of 1.42 s at a steady 60 nodes. Their cause is not known. Run 5 had
none, but one run cannot show that they are gone.

Revocations come from the texture and the plug-in that are published each second. `fsclient.ScalingKeepsTheCacheWarm` shows that a resize alone
causes none. Night nodes of 2 cores were too small for this load: [the journal](../journal/resizing.md) has those runs.

### Crowds

Six nodes, and the same 4,000 clients all on one texture of 64 MiB, which is 16 chunks. The plan is
`--closed-loop --part textures --workers 4000 --textures 1 --texture-size 64MiB --open-textures 1 --tiles 8 --think 2s --publish-every 4s`.

| case | commit | result | goal |
| --- | --- | --- | --- |
| All start together, with every cache empty | `0b72618` | 18 GETs in the first 25 s | about 16 |
| A republish while all hold it open | `769ae50` | 56 ms at the median of 17, and 97 ms at worst | 100 ms |
| The same, in another run | `0b72618` | 90 ms at the median of 12, and **139 ms** at worst | 100 ms |

### Memory

| what | where | bytes | bound |
| --- | --- | --- | --- |
| a connected client | each node | about 30,000 of heap | 65,535 lease holders |
| a client's term on a shard | its owner | 59 | forgotten after 10 minutes of silence |
| a leased key | its owner | 86 with one holder, and at most 500 more with 4,000 | [a share of the node's memory](../docs/reference/sizing.md#memory), and 262,144 keys a shard; past that, leases are recalled |
| a cached inode of one chunk | the client | 186 | the client's cache size |

The first is from a heap profile during a crowd as above, on commit `188d7ae`, the next two from `go test -bench . ./internal/proto/lease`, and the last
from `fsclient.IdleInodeIsSmall`.
In render night a night node was resident in about 0.5 GB, and a day node in 10 to 16 GB, with `--cache-memory 8GiB`.

## Draining a node full of unflushed data

    shoal bench drain --bytes 5GB

This fills the 256 shards of one node in four with frames, and drains it while the whole bucket takes 10 PUTs a second.
The other three nodes are killed in turn, the first after 0.5 s. The node's disk is deleted the moment that it is said
to be safe. Then a second zone's disk is deleted, and every byte is read back.

"Moved" means that the node owns and serves nothing, and its goal is 5 s. "Served" includes the takeover of the first killed node's
shards. Pauses count every handoff of the run, also those back to a restarted node. All figures are of commit `2851a78`.

### Real processes, up to 15 GB

One otherwise idle virtual machine ran everything: 32 AMD EPYC cores, 126 GiB, Linux 6.18. A run needs five times its size on disk, and
80 GB were free. Each column has three runs, and every run held every gate.

| written, of which at least 95% was unflushed | 1 GB | 5 GB | 15 GB | 15 GB, `--crashes 1` |
| --- | --- | --- | --- | --- |
| its shards moved, s | 2.2, 2.6, 2.3 | 2.3, 2.3, 2.5 | 3.6, 2.4, 2.3 | 2.4, 4.4, 2.3 |
| every shard served, s | 5.1, 5.4, 5.0 | 5.2, 5.2, 5.4 | 3.6, 5.2, 5.0 | 5.2, 7.0, 3.5 |
| safe to terminate, s | 7.0, 8.1, 7.7 | 7.4, 8.3, 8.0 | 5.6, 7.4, 7.9 | 109, 75, 69 |
| three copies again, s | 25, 25, 27 | 26, 32, 26 | 40, 46, 44 | 113, 78, 74 |
| median pause, ms | 1.3, 1.3, 1.1 | 1.6, 1.6, 1.6 | 1.6, 1.9, 1.9 | 1.3, 2.6, 2.6 |
| p99 pause, ms | 9, 6, 9 | 15, 18, 11 | **60**, 13, 42 | 21, 30, **71** |
| longest call, s | 4.4, 4.3, 4.6 | 2.9, 2.8, 4.8 | 3.0, 7.3, 2.9 | 2.8, 3.0, 0.4 |
| largest node, GB resident | 0.34, 0.43, 0.35 | 1.09, 1.08, 1.10 | 1.10, 1.06, 1.09 | 1.09, 1.10, 1.09 |

The usual time to move the shards does not grow with the data, though the two slowest runs were of 15 GB. Memory stops growing by 5 GB.
The p99 pause does grow, and the figures in bold miss its goal of 50 ms. The cause is not known.

With three crashes the node is safe early, because its zone-mate is killed and only two zones are left to ask for. With one, the drain waits
for the third copy, and that time depends on the data.

### Simulated, up to 205 GB

The simulator runs the same workload on the real nodes' code, with generated bytes that its disks and bucket hold in
short form. Its times are virtual: they count round trips and the bucket's throttle, which in these runs covered GETs too, but not
CPU or bandwidth. It cannot tell one node's memory. The largest run takes 15 minutes on 4 cores, and 28 GB.

    GOGC=200 GOMEMLIMIT=30GiB go test ./internal/lab/bench/drain -run LosesNothing -v -timeout 0 -gigabytes 205

| unflushed | its shards moved | every shard served | safe | three copies again | median and p99 pause | longest call | lost or wrong |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 GB | 2.6 s | 5.6 s | 8.2 s | 27 s | 3 ms, 6 ms | 4.7 s | nothing |
| 40 GB | 3.6 s | 5.9 s | 8.7 s | 87 s | 3 ms, 6 ms | 4.7 s | nothing |
| 205 GB | 2.9 s | 5.6 s | 8.5 s | 373 s | 3 ms, 6 ms | 3.0 s | nothing |

Each row is one run. [The journal](../journal/draining-dirty-data.md) has the spread between runs, and says what once made these times grow.

## Bursts into one directory

A file is born on its directory's shard. Past 8 new files at once, or 2 a second, the rest go to random shards, unless
their client has been making only small files there, or is alone there and closes each file before it makes the next. Nothing needs setting. [The journal](../journal/frame-bursts.md) has
the alternatives, and the cases that this misjudges.

Sixty nodes took these bursts from 40 other machines, all of 4 cores, on commit `769ae50`. They are a fifth of 100 GB, in
frames of 10 to 25 MB, and every byte was read back. Each is one run.

    shoal bench burst $cluster --clients 8 --writers 16 --bytes 20GB --tree T --share I/40 --start-at TIME

| | one folder | `--folders 256` |
| --- | --- | --- |
| until the median machine had written its share | 5.3 s | 5.5 s |
| until the last had | 7.7 s, or 2.6 GB/s | 6.4 s, or 3.1 GB/s |
| MB/s into the least and the most busy node, in the first second | 213, 407 | 192, 382 |

Where the journals are the limit, one folder also gets most of them. Twelve nodes on one machine, each journal held to 20 MB/s, allow 80.
On commit `f08cc63` one folder gave 58 to 66 MB/s, and 256 folders without spreading 66 to 72.

    shoal bench burst --nodes 12 --clients 8 --disk-bandwidth 20MB --bytes 900MB --frame-size 2MB-5MB --writers 256

## Tiering

All are of releases 0.1.0 and 0.2.0, on one 32-core AMD EPYC virtual machine with 126 GiB, on local clusters with 1,024 shards and 50 to 200 ms of bucket
latency. Other work kept its load average between 30 and 70, and each process had `GOMAXPROCS` from 2 to 4, so read the times
as upper bounds. Each is one run unless it gives a range. `--dir D` is left out of the commands.

**A million files of 1 to 16 KiB in 10,000 directories**

    shoal bench small-files --clients 4 --threads 256 --files 1000000 --tree many --seed 7 --write
    shoal flush; shoal status

| `shoal dev up` | PUTs | Files for each |
| --- | --- | --- |
| `--nodes 3 --journal-size 4GiB` | 8,220 | 122 |
| the defaults: 6 nodes of 2 GiB | 9,412 | 106 |
| `--journal-size 512MiB` | 24,276 | 41 |

After the first and the second, with the nodes' folders deleted, `--verify` found every file identical, after the first in 209,589 GETs. `shoal fsck`
read the 8.3 GiB in 28 s, or took 6 s with `--skip-data`. `shoal warm` loaded 100,000 of the files in 19 s.

**Frames into a slow or absent bucket.** Each node has a journal of 128 MiB.

    shoal bench tiering throttled --clients 4 --bytes 8.1GB --put-limit 20    # 6 nodes
    shoal bench tiering throttled --bytes 1GB --put-limit 0 --outage 5m       # 3 nodes, 2 mounts

| | Ten times the journals, at 20 PUTs a second | The bucket cut off for 5 minutes |
| --- | --- | --- |
| writers | 25 MB/s, while the bucket took 37 MB/s | 101 MB, and then waited. All finished 12 s after it was back |
| frames for each of 16 writers | 16 to 39 | |
| longest write | 5.4 s | 301 s, with no error |
| p99 of another client's reads, before and during | 0.74 and 2.1 ms; in another run, 2.4 and 2.9 ms | 2.4 and 2.6 ms |

With no limit, `shoal flush` on 3 nodes moved 2.0 GB of frames in 1.8 to 3.9 s.

**Cold starts**, through a mount, after `dev down` and deleting `D/nodes`. The load average was 120 to 230, so the last column shows how much of each
time is not the bucket's. GETs and bytes include what was fetched ahead.

| | Cold | GETs | From the bucket | Another mount, afterwards |
| --- | --- | --- | --- | --- |
| Python imports 239 modules of its library, four runs | 3.0 to 4.2 s | 390 to 490 | 39 MB, against 19 MB in 0.1.0 | 0.6 to 2.3 s |
| `find` over 100 folders | 0.7 s | 236 | 1.1 MB | 0.5 s |
| then reading 200 files of 4 KB in 10 folders | 0.9 s | 17 | 1.0 MB | 0.3 s |
| 2,400 files of 20 KB in 100 folders, in random order | 3.7 s | 135 | 48 MB | 4.2 s |
| listing a folder of 100,000 | 1.4 s | 78 | 7 MB | |
| then `stat` of each, one at a time | 25 s | 10 | 13 MB | 18 s |

**Large shards**, 4 of them on 3 nodes, under the same load. `plant` writes empty files straight into the bucket, with the owners' own code. `roam` starts with empty caches, and looks
up and creates files at random while a fourth node joins, and then one is killed.

    shoal dev up --detach --nodes 3 --shards 4 --cache-disk 2GiB
    shoal bench tiering plant --clients 1 --tree big --files 20000000
    shoal dev up --detach
    shoal bench tiering roam --clients 4 --client-cache 16MiB --tree big --files 20000000 --warm-up 40s

| Files in each shard | 250,000 | 5 million |
| --- | --- | --- |
| the bucket | 117 MiB | 2.5 GiB |
| calls a second in the first 40 s | 26,000 | 5,100 |
| growing from 3 to 4 nodes | 3.0 s | 11.2 s |
| pause of a handoff: median, worst | 141 and 194 ms | 50 and 85 ms |
| from the kill until every shard is served | 3.0 s | 3.0 s |
| a node's peak resident memory, with Go's soft limit at 1.25 GiB | 0.5 GiB | 1.1 GiB |

`go test ./internal/proto/cache -run none -bench LargeShard` reads the metadata of random files from one shard of 5 million, which is on a cache disk and has
a 171st of the memory of a node of 8 GiB. A look-up took 285 µs of CPU, and 6.3 reads of 63 KB in all, with no GET. By extrapolation, 20,000 a second on a node with 171
such shards take 6 cores before the network's share, and a disk that does 125,000 reads and 1.3 GB a second.

**A cold sequential read.** `dd bs=1M` of a 4 GiB file through a mount, after `dev down`, deleting `D/nodes` and
`dev up` with the defaults: 919 to 987 MB/s in three runs.

**Collection.** `shoal bench tiering churn --clients 2 --files 200000`, on 3 nodes, left 2.97 times the live 2.4 GB in the
bucket. That fell to 1.26 after 124 s, and settled at 1.06 after 154 s.

**Another S3 server.** On SeaweedFS 4.18, three nodes wrote small files and frames, outlived a kill, stopped, were restored
from the bucket alone, and were salvaged after losing every journal. The data verified, and `fsck` found nothing.
