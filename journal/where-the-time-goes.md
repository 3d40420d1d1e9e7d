# Where render night's time goes

## The questions

One machine cannot hold the job at full size: 4,000 clients, 60 nodes, and frames of 10 to 25 MB. [Earlier runs on separate machines](separate-machines.md) gave ratios, but no account of the time.

1. How long does a task wait, beside the least that these machines' round trips and syncs allow under the same load?
2. Do the machines compute, send, use their disks or wait, and for what?
3. In a resize, when have half of the machines finished, 90%, and the last? Why is that one last?
4. With tasks back to back, what limits six nodes, and what limits sixty?

## The method

`internal/lab/bench/machines.sh` ran on 99 virtual machines: six day nodes of 8 cores, 54 night nodes on 18 machines of 4, 12 stores, 200 mounts on 25 machines, and 3,800 Go clients on 38.
Each machine's traffic passes through a tunnel on its own processors. Zones are only names there, since any two machines are 2 to 4 ms apart. Just before the run, bare TCP let a day node send 292 MB/s and receive 374, both at once.

`shoal bench record` samples each machine every second. Ten times a second it also times a bare round trip of 8 KiB to a day node, and a bare sync on the journal's disk. So the limits below are of the same machines in the same minutes.
A node now adds up its calls' stages in `shoal_node_stage_seconds_total`. `shoal bench merge --records` makes the tables. Percentiles of single calls are read off coarse histograms.

**The limit of a task** is what promise 1 allows if a write went straight to two zones: one round trip and one sync for each write, and one round trip for each of its 64 tiles. We count with the median bare times, which is strict.

## The first table, on 57720707

The mounts ran 6 tasks a second, with frames of 10 to 25 MB and 7.5 GiB of textures, and the Go clients 60 light ones. The cluster went 6 -> 60 -> 6 twice in 11 minutes. **Every gate held,** and the longest call took 1.8 s.

It falls short of full size in three ways. The tree has 25,000 small files, not shards of millions. A window has 200 to 1,100 tasks, not 1,500. And by our mistake a task had half of its look-ups, a sixth of its modules and a quarter of its tiles, since the defaults followed the small machine that set the tree up.

| | took | the limit | over it | half, 90% and the last of the machines | typical and slowest 1% | the machines were | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A steady task | 9.0 s, the mean | 3.3 s: 892 writes of 2.9 + 0.5 ms, and tiles | 2.7 | | 6.1 s, 31.5 s | Workers 18% computing, 79% idle. Day nodes 46% computing (half of it the tunnel), 40% of their links, disks busy 50% | They had more work. Every one of the slowest 1% wrote a frame in 8 KiB pieces, which is up to 3,050 writes, with a limit of 10.5 s |
| One write | 9.0 ms, the mean | 3.4 ms | 2.6 | | 8.2 ms, 51 ms | waiting: 89% of the mounts' time is in writes, and 95% of a write's time on its node is its commit | Bare round trips have a p99 of 19 to 27 ms, and bare syncs 22 ms |
| One read | 0.56 ms, the mean | | | | 61 µs, 9.6 ms | 7% of the mounts' time | A node had to fetch. Nearly all of each phase's slowest calls were such |
| Growing, twice | 69 s, 64 s | 12 s: 287,000 handshakes at 3 ms on 72 cores | 5.5 | 68, 69, 69 s | a task 7.7 s, 42.5 s: **1.36 times steady** | Waiting for 60 s. Night machines were then 70% computing, and read 70 MB/s each to warm their caches | All waited for the clients' greetings; see below |
| Shrinking, twice | 12 s, 11 s | 0.9 s: 2 GB unflushed over six links | 13 | 3.5, 7.4, 8.3 s | a task 6.4 s, 33.1 s: **1.03 times steady** | Day nodes as when steady. Night machines 16% computing | The last machine had lost 12% of its processors to its host. Handoffs paused for 21 ms, and 300 at the p99 |
| Six nodes, tasks back to back | 11 to 12 tasks/s | 25: a node must send 71 MB for a task | 2.1 | | a write 17 ms, 95 ms | Day nodes 49% computing, at 63% of their links, sending 91 MB for a task | A bare round trip between day nodes rose to 7.8 ms, so the tunnels were queueing |
| Sixty nodes, back to back | 16 tasks/s | 80: 200 mounts over a task's limit | 4.9 | 11.9, 12.1, 12.1 s to grow | a write 9.5 ms, 89 ms | Night machines 65% computing, day nodes 28% | Three nodes and a tunnel share a night machine's 4 cores |

The light tasks of Go clients had a steady p99 of 0.98 s, and gave 1.84 times that growing and 1.58 shrinking. 12% of the bytes read crossed a zone. Nodes stored 1.24 times the bytes of the mounts' frames. We first took that for waste, but the artists' textures and the light tasks' frames add 0.19.

## What it says

**The machines mostly wait, and for one thing.** A write goes from the mount to the owner and from there to a replica, so it pays two round trips where the limit has one. At the node, the median commit took 6.7 ms, against 4.8 for a bare round trip between day nodes and a sync.
So even a node that cost nothing would leave a write at 7.7 ms, which is 2.2 times the limit. On this network, work on processors can gain a seventh at most. Only fewer hops, shorter hops or fewer waited writes can gain more.
An owner in the writer's zone makes one hop short in a real region, but these machines cannot show that. `--save-on-close` removes the waits, at the price of a weaker promise.

**The tail is work, not luck.** The p99 of a task is the p99 of its number of writes. No machine had more than 3 of the 11 slowest tasks.

**Growing waited a minute because of our load's layout.** A process makes at most 100 connections a second that no call waits for, and we had put 100 Go clients in each. They needed 72 s to greet 54 nodes, and the planner waits up to a minute for that. With the mounts alone, growing took 12 s.

**Bursts of flushes hurt the journals.** A day node stored between 0 and 250 MB in a second, and what it stores also goes to its cache, on the journal's disk. The disks wrote 134 MB/s for about 60 of journal. One day node's syncs took 150 to 350 ms whenever its disk passed about 250 MB/s,
and it was twice taken out of service, which doubled every write's time. Its disk was the slower one, since another took 640 MB/s without harm. One night node was taken out too, while it loaded its cache.

## The second table, on d488d496

**The question.** With one sync, kept names, paced flushes and prepared shrinks, what do whole tasks gain beside 8371325a on the same machines, and where does the time go then? One machine shares one disk among all journals, so it cannot say.

This had new machines in the same layout, whole tasks, and 20 Go clients in a process. Bare TCP let a day node send 406 MB/s. Release 0.5.0 ran first, and then the new code, **once each, through one resize,** at 6 tasks a second. Every gate held in both.
The hosts were busy: they took 5 to 12% of the processors on average, and up to 61% of one machine's. So each release has two steady windows here.

| | 8371325a, steady | 8371325a, after the shrink | d488d496, steady | d488d496, after the shrink |
| --- | --- | --- | --- | --- |
| Tasks | 1,103 | 676 | 1,163 | 468 |
| A task's mean wait, s | 10.8 | 8.2 | 7.4 | 8.7 |
| Its limit, s | 3.4 | 3.0 | 3.1 | 3.7 |
| **The wait over the limit** | **3.1** | **2.8** | **2.4** | **2.4** |
| Median and p99, s | 7.6, 43.7 | 6.6, 22.5 | 5.8, 21.8 | 7.1, 24.5 |
| A write: mean, median, p99, ms | 8.2, 7.0, 70 | 6.1, 5.2, 25 | 5.3, 4.7, 22 | 6.3, 5.8, 24 |
| A bare round trip and sync, ms | 3.1 | 2.8 | 2.8 | 3.4 |
| **A write over its limit** | **2.6** | **2.2** | **1.9** | **1.9** |
| Look-ups that reach a mount in a task | 5,632 | 5,716 | 2,234 | 2,230 |
| CPU-seconds of a task: mounts, nodes | 2.6, 1.8 | 2.5, 1.8 | 2.5, 1.6 | 2.7, 1.7 |
| Day nodes: computing, disks busy | 43%, 48% | 43%, 49% | 42%, 37% | 40%, 39% |
| Workers computing | 23% | 22% | 23% | 23% |
| Bytes read across zones | 8.7% | 6.2% | 1.3% | 2.1% |

The limit here counts 256 tiles. Against the limit of its own minutes, a task gained about a sixth to a quarter. We cannot credit the halved p99 to the code, since 0.5.0's second window had the same. What disturbed its first was not traced.

| | 8371325a | d488d496 | the limit | half, 90% and the last of the machines | the machines were | the last were last because |
| --- | --- | --- | --- | --- | --- | --- |
| Growing took, s | 31, and 50 more of relieving nodes | 47 | 12 | 45, 46, 47 s | night machines 49% computing | Greetings take 13 s, and the shards then move in waves on purpose |
| Shrinking took, s | 11 | 104 | 3, for 6 GB unflushed | 87, 89, 89 s | day nodes 37% computing, night machines 26% | It prepares and moves in waves on purpose |
| Mounts' p99 growing, s | 25 to 26 | 31 to 33: **1.4 to 1.5 times steady** | | | | 4 of the 6 slowest ran on one worker that lost 48% of its processors. Without it, 1.22 |
| Mounts' p99 shrinking, s | 26.7 | 31.5: **1.44 times steady,** and 1.84 in the worst 30 s | | | | 5 of the 9 slowest ran on that worker. Without it, 1.26, while bare round trips were 1.27 times as long |
| Go clients' p99: steady, growing, shrinking, s | 1.43, 2.6, 2.1 | 0.81, 1.1, 3.0 | | | | In the shrink, all but two of the tasks over 1.8 s ran on one machine that lost 61%. Without it, 1.15 s |
| A handoff's pause: p99 and worst, ms | 400, 1,200 | 84, 187 | | | | |
| The longest call of a mount, s | 2.2 | 0.96 | | | | |

**So this run does not show that a resize costs less.** Beside its calm window, 0.5.0 gave 1.1 to 1.2 times, which is no worse than the new code without its starved worker. The longest calls are less than half as long, handoffs' pauses a fifth, and the GETs a third as many.
No day node was taken out of service, where 0.5.0 lost one before the run and one at its end. Two night nodes were, on a machine that lost half of its processors.

## What stands in the way

- **Two round trips for each write.** Writes are still 71% of the mounts' time, and the slowest 1% of tasks are still all frames in 8 KiB pieces. A write now takes 4.7 ms where two bare round trips and a sync take 5.5, since a replica answers the writer itself. That leaves nothing to gain here but the owner's hop.
- **Reads and opens on the worker.** They are 24% of the mounts' time: 2,476 reads and 828 opens in a task. Kept names removed 60% of the look-ups, but those were the cheapest requests, and the mounts' CPU hardly fell.
- **The hosts' noise is as large as the effect of a resize.** To tell 1.1 from 1.3 here needs many resizes pooled, with the releases in turns, or hosts that steal nothing.

## The third table: five resizes

**The questions.** The second table had one resize, at a rate that nobody had set against the peak. What is six nodes' peak of whole tasks now, beside 8371325a's on the same machines? At 80% of it, what do five pooled resizes cost, with a large backlog in one shrink and a crash in another?
One machine cannot say, since there 60 nodes take processors from the workers, and the links are a model. The layout is the same 99 machines, the fewest on which the load has not starved itself.

**The hosts were far busier than before,** and withheld 36 to 50% of the processor time that was wanted in the windows that we checked. Bare round trips took 6.5 ms, against 2 to 4 in the earlier tables, and some syncs half a second. So this table cannot be set beside those.

**Six nodes' peak** was 8.8 tasks a second on 552b7ef8, in one run of 70 s. A node sent 165 MB/s, where bare TCP had just given 193 on average, and from 83 to 309.
We have no fair figure for 8371325a. Before two starved machines were replaced, it did 6.4 with one of them starved, and the new code about 5.3 with both.

The night then ran a16aae7c at 6.8 tasks a second for 27 minutes, with 200 mounts and 3,800 Go clients.

| | took | the limit | over it | half, 90% and the last of the machines | typical and slowest 1% | the machines were | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A steady task | 15.4 s, the mean | 7.8 s | 2.0 | | 12.5 s, 45.1 s | Day nodes 40% computing and 17% stolen, workers 28% and 17% | They wrote a frame in 8 KiB pieces |
| One write | 14.5 ms, the mean | 7.2 ms | 2.0 | | 13.5 ms, 93 ms | waiting: writes are 72% of the mounts' time | Bare round trips had a p99 of 44 to 80 ms |
| The third growing | 40 s | 12 s | 3.3 | 40, 41, 41 s | a task 24.4 s, 69.6 s | Night machines 48% computing, workers 28% stolen | Shards move in waves |
| The third shrink | 16 s | 4 s, for 4 GB unflushed | 4 | 8, 15, 15 s | 11.6 s, 51.9 s | as when steady | The last machine lost 30% of its processors |
| The shrink with 20 GiB unflushed | 116 s | 18 s | 6.4 | 22, 145, 148 s | 22.6 s, 97.1 s | Bare round trips between day nodes took 16 ms, and writes waited for journal room | Day nodes went on trading shards |

The limit of a task counts 860 writes and 256 tiles. Bare round trips were timed beside the load, so they include queues that it made.

| p99 against steady | 1 | 2 | 3 | 4, with the backlog | 5 | pooled | Go clients, pooled |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Growing | 2.22 | 1.83 | 1.54 | 1.47 | 1.56 | **1.54** | 2.07 |
| Shrinking | 2.72 | 1.40 | 1.15 | 2.15 | 1.37 | **2.12** | 3.33 |

**The goal of 1.1 is missed, and this run cannot say by how much on calm hosts.** The steady window had only 462 tasks, since a day node was taken out of service in it. Nodes were taken out 79 times, and those windows gave 2.26.
Most of each growing is scored among them. The pooled growing also counts the return of the node that crashed. Four drains took only 15 to 34 s, probably because a fault makes a shrink skip its preparation, so they do not test that.
The crash was planned for the fifth shrink, but came 14 s after that drain had ended. Its windows gave 1.37 and 1.24.

**Nothing was corrupt or lost, and no call failed. Two gates did not hold.**

- Go clients had 18 calls of over 10 s, in the shrink with the backlog. The longest took 10.5 s, and those that were traced waited at one day node. The mounts' longest call took 8.8 s.
- `merge` reported 32 stale reads, each begun 100 to 139 ms after another machine knew of a newer version. It allows 100 ms between clocks.

**We take the stale reads for drifting clocks.** For each pair of machines, we took the latest that one had asked for an old version after the other knew of a new one. That is a lower bound on the difference of their clocks.
A stale read would tend to make such bounds add up to more than zero around some cycle of machines. In each stretch of 200 s no cycle did, and the nearest was 14 ms short. So one offset for each machine explains every answer.
The largest bound also grew steadily, from 67 ms at the start to 139 at the end, and no machine saw a stale read by its own clock. That is strong evidence but no proof, and [the next run](#the-fourth-table-the-release-with-clocks-held-together) measured the drift.

### What stands in the way now

- A write is still two round trips where the limit has one.
- On hosts like these, the rules that take a slow node out fire every 20 s. Whether they then help or harm has not been measured.
- The main number needs hosts that steal nothing.

## The fourth table: the release, with clocks held together

**The questions.** Are there stale reads once the machines' clocks are held together, and do those clocks really drift as much as the third table supposed? On one machine all processes share a clock, so it cannot say.
And what does the release's code gain on 8371325a in the main job at full size, with several resizes of each on the same machines? The layout is the same 99 machines.

Chrony held every clock to one machine's. Release 0.5.0 ran first and then 91e0b8ee, each once for 25 minutes, through three resizes, at 6 tasks a second. The later commits of the release change only closes and a message of `status`.

**The clocks do drift, and without that nothing is stale.** Their rates were up to 47 parts in a million apart, which is 77 ms in the third table's 27 minutes. Its largest bound grew by 72.
With chrony no offset was over 2.7 ms, so `merge` allowed 10 ms in place of 100. It found no stale read in either release.

| | 8371325a | 91e0b8ee |
| --- | --- | --- |
| Steady: tasks, and their mean, median and p99 wait in s | 1,613; 13.0, 9.7, 43.6 | 1,652; 15.1, 11.0, 59.3 |
| Bare round trips then, from a worker and between day nodes, ms | 3.4, 4.7 | 4.0, 7.6 |
| The limit of a steady task, and the mean wait over it | 4.3 s; **3.0** | 5.1 s; **3.0** |
| The same for the whole run | 4.1 s; 4.3 | 4.9 s; 3.3 |
| Growing: tasks, p99 in s, and **its ratio** | 877; 67.8; **1.55** | 1,794; 69.0; **1.16** |
| Each growing, and the worst 30 s | 1.01, 1.46, 1.92; 1.92 | 0.81, 0.91, 1.39; 1.47 |
| Shrinking: tasks, p99 in s, and **its ratio** | 1,228; 94.5; **2.17** | 2,498; 61.4; **1.04** |
| Each shrink, and the worst 30 s | 1.15, 1.31, 2.77; 2.97 | 1.03, 1.15, 0.94; 1.43 |
| Windows with a night node out of service | 1.79 | 0.71 |
| Go clients' p99 in s: steady, growing, shrinking | 1.12, 12.4, 2.81 | 1.49, 3.12, 2.65 |
| The longest call of a mount, and of a Go client, s | 7.1; **13.1, and 18 passed 10** | 5.0; 4.9 |
| A handoff's pause: p99 and worst, ms | 476; 1,340 | 141; 501 |
| Bucket GETs, and bytes read across zones | 220,623; 12% | 90,000; 2.7% |
| The Go clients' tasks for each of their CPU-seconds | 3.94 | **2.71** |

These rows are of 91e0b8ee.

| | took | the limit | over it | half, 90% and the last of the machines | typical and slowest 1% | the machines were | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A steady task | 15.1 s, the mean | 5.1 s | 3.0 | | 11.0 s, 59.3 s | Day nodes 51% computing, workers 29% | They wrote a frame in 8 KiB pieces |
| One write | 12.6 ms, the mean | 4.6 ms | 2.7 | | 10.3 ms, 91 ms | waiting: writes are 76% of the mounts' time | One day node lost 29% of its processors to its host |
| Growing | 44 to 46 s | 12 s | 3.8 | 44, 45, 45 s | a task 10 to 18 s, 48 to 82 s | Night machines 64% computing | Shards move in waves |
| Shrinking | 104 to 106 s | 4 s, for 7 GB unflushed | 26 | 85, 89, 89 s | 10 to 12 s, 56 to 68 s | Day nodes 48% computing | It prepares and moves in waves |

**Both ratios are under 1.2 for the first time, but a slow steady cluster flatters them.** One day node lost a quarter to a third of its processors throughout the new run, and none did in the old run's steady window. A resize takes load off such a node.
Against 0.5.0's steady p99, the new code's resizes give 1.58 and 1.41. So the growing p99 is level with 0.5.0's, and the shrinking one is a third lower. The hosts also grew busier during each run, and 0.5.0's worst resize was its last.

- **What has gained** is the tail of single calls in a resize. Every gate held, where 0.5.0's Go clients waited over 10 s to connect to a joiner.
- **The steady wait has not.** It is three times its limit in both. Kept names cut a task's start from 2.2 to 1.8 s, which is little beside the frame's writes.
- **Go clients use 45% more processor time for a light task.** Each release made that load with its own program, so some of this may be the benchmark's. It did not show with 100 clients on one machine, where one run of each took 8.4 s against 0.5.0's 10.0, and their profiles were alike.

## The fifth table: the limits round

**The question.** What does a resize cost whole tasks after the fixes that followed 0.6.0, beside 9fe1c195 on the same machines, and where does the time go? The machines were those of [the run with 4,000 clients](resizing-under-4000-clients.md), after the starved ones had been replaced, and 28 more for Go clients.
So each night node had a machine of its own, nearly always of 2 cores. 192 mounts ran 6 tasks a second, and 3,808 Go clients 60 light ones. Chrony held the clocks, and `merge` allowed 10 ms. One program made the mounts' load for both releases.

The releases took turns, twice. **In the first pair we repeated the first table's mistake:** a start had only 100 modules and 25 layers, since those defaults follow the machine that sets the tree up. The second pair had 623 and 200. Every gate held in all four runs.

| | 9fe1c195 | 7a585b36 | 9fe1c195 | a6ad5a0b |
| --- | --- | --- | --- | --- |
| Resizes | 1 | 1 | 2 | 2 |
| Steady: tasks, and their mean, median and p99 in s | 603; 7.9, 5.9, 26.0 | 630; 7.9, 5.9, 26.4 | 961; 8.9, 6.9, 26.7 | 1,013; 7.6, 5.6, 24.9 |
| Of the mean: start, textures, frame | 0.32, 1.35, 6.2 | 0.33, 1.32, 6.2 | 1.32, 1.64, 5.9 | 1.24, 1.16, 5.2 |
| A bare round trip from a worker, and a sync, ms | 2.99, 0.48 | 2.98, 0.49 | 3.01, 0.49 | 2.35, 0.40 |
| The limit of a task, and **the mean over it** | 3.9 s; **2.0** | 3.9 s; **2.0** | 3.9 s; **2.3** | 3.1 s; **2.5** |
| Growing: tasks, **ratio** (worst 30 s) | 502; **1.05** (1.32) | 470; **1.00** (1.13) | 496; **0.84** (0.88) | 662; **0.76** (0.88) |
| Shrinking: tasks, **ratio** (worst 30 s) | 786; **0.94** (1.01) | 593; **1.06** (1.09) | 950; **1.07** (1.24) | 792; **0.72** (0.82) |
| Each growing; each shrink | | | 0.88, 0.68; 0.93, 1.08 | 0.82, 0.67; 0.68, 0.76 |
| Windows with a starved night node out of service | | | 0.76 | 0.70 |
| A drain took, s | 92 | 56 | 79, and 17 after a fault | 44, 47 |
| The longest call of a mount, and of a Go client, s | 0.9, 0.4 | 1.3, 0.6 | **8.2, 7.7** | 1.4, 3.8 |
| CPU-seconds for a task, with the light ones' share: nodes, mounts | 1.84, 1.86 | 1.78, 1.79 | 1.71, 2.16 | 1.68, 1.95 |
| Light tasks: steady p99 in s; growing; shrinking | 0.88; 1.36; 1.32 | 0.82; 1.34; 1.77 | 1.39; 1.02; 0.68 | 0.81; 4.77; 0.96 |
| The same in the windows with a node out of service | | | 5.83 | 3.90 |
| Light tasks for each CPU-second of their clients | 3.72 | 4.94 | 3.85 | 5.21 |

These rows are of a6ad5a0b.

| | took | the limit | over it | half, 90% and the last of the machines | typical and slowest 1% | the machines were | the last were last because |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A steady task | 7.6 s, the mean | 3.1 s: 899 writes and 256 tiles | 2.5 | | 5.6 s, 24.9 s | Day nodes 43% computing, half of it the tunnel, and their disks 35% busy. Workers 20% computing, and otherwise waiting | They wrote a frame in 8 KiB pieces, and 9 of the 11 slowest ran on one starved worker |
| One write | 5.7 ms, the mean | 2.8 ms | 2.1 | | 4.8 ms, 24 ms | waiting: writes are 73% of the mounts' time, and 94% of a write's time on its node is its commit | Bare round trips had a p99 of 16 ms |
| One read | 0.56 ms, the mean | | | | 60 µs, 9.1 ms | 19% of the mounts' time | They went to a node |
| One open | 0.23 ms, the mean | | | | 164 µs, 1.9 ms | 3% of the mounts' time | |
| Growing | 44 s | 12 s | 3.7 | 43.8, 43.9, 44.0 s | a task 5.2 s, 20.4 s | Night machines 32% computing | Greetings take 17 s, and shards then move in waves |
| Shrinking | 44 and 47 s | 4 s | 11 | 27, 28, 29 s | 4.9 s, 16.9 s | Day nodes 40% computing | Preparing takes about 20 s, and the leavers' exits 15 |

- **A resize costs a whole task next to nothing here, in either release.** The fourth table's 1.55 and 2.17 for 0.5.0, and the third's, came with starved hosts and three nodes on a machine. The ratios under 1 flatter: 60 nodes shorten the tunnels' queues, and the last run's later stretches on six nodes had a p99 of 17 s.
- **The steady wait has not gained.** The last run's is shorter only because its network was. The mounts use 4 to 10% less processor time, and Go clients a quarter less.
- **The first pair found a loss of ours.** Light tasks started 45% slower, since [idle links no longer resumed their leases at once](bugs/V208-nine-nodes-carry-all-heartbeats.md). After that fix the nodes served 9,489 operations a second against 0.6.0's 9,198, where they had served 11,181.
- **It falls short** in the number of tasks, which is under 1,500 in each window, in the two turns, and in the small tree. The first version was not run.

### What stands in the way of twice the limit

Writes are three quarters of the wait, and a write's commit takes 3.8 ms at the node, where a bare round trip between day nodes and a sync take 3.5. So nearly all that is over the limit is the hop to the owner. Only writes that go straight to the replicas would remove it, and those change recovery for a fifth at best.
The start is a sixth of the wait, and [no request of an open can go](cost-of-an-open.md) without weakening a promise.
