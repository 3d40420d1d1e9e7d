# Render night on separate machines

## The questions

One machine cannot answer these. Sixty nodes and 200 mounts on 32 cores measure the scheduler, its disk holds two minutes of full-size frames,
and its limited links are a model of ours. On it, shrinking gave 1.35, 1.44 and 2.47 times the steady p99.

1. What is six nodes' peak with full-size frames, beside earlier releases' and bare TCP's on the same machines?
2. At 80% of that peak, what do growing to 60 nodes and shrinking cost, and what is a shrink's bottleneck?
3. What breaks in 12 -> 300 -> 12 under thousands of clients?
4. What share of bare TCP do 60 nodes give to reads, with look-ups and frames beside them, and through a drain?
5. Do the changes that run 2 led to hold through five resizes, and at 300 nodes with a zone lost? That needs twice the machines for Go clients.
6. At a true 80% of the peak, and with the cache's writes spread out, do sound nodes stay in service through five resizes? What does a shrink with 20 GB unflushed cost, and what do 0.3.0 and the first version give on the same machines? That needs run 3's layout, since run 2's smaller one starved its clients.

## The machines

They are virtual, 1.3 to 5 ms apart, and each one's traffic passes through a tunnel on its own processors. Bare TCP gave a day node 290 to 440 MB/s each way.
Their hosts are shared: a day node lost up to 4 of its 8 cores for a minute at a time, with or without a resize. That alone can double a p99.

Six day nodes have 8 cores and 256 MiB of memory cache each, so the 7.5 GiB of textures are five times their sum. Eighteen machines of 4 cores hold three night nodes each, and 12 hold the stand-in for S3.
200 mounts run whole tasks, and 3,800 Go clients run 60 light ones a second in a tree of their own. `internal/lab/bench/machines.sh` is each machine's part.

## Run 1 measured its own load machines

It had 20 mounts, or 475 Go clients, on each machine of 4 cores, and ran 388e4b65 at 8 tasks a second. It gave 5.2 times the steady p99 growing and 4.7 shrinking, and neither means anything.
A task costs those machines 2.5 CPU-seconds, so the two slowest of ten fell minutes behind. Every machine of Go clients ran out of memory during the first growing.
We had sized them by what one quiet machine needs. Three things were still learnt:

- In a closed loop before it, on c7623b49 with lighter tasks, six nodes did 12.2 a second. Its audit failed the gate of 10 s: twenty mounts of one machine had 500 MB of read-ahead in flight. Read-ahead now follows the link.
- Of 17 GB read in that loop, 13 crossed a zone. Reading from the zone's own replica cut that to a fifth in run 1, and further changes to a tenth in run 2.
- The second growing made 1,789 handoffs where 918 would do. Joiners became active over 10 s, as their clients got through, and the planner waited only 8 s from their joining. It now waits for the last.

## Run 2

This had 8 mounts or 200 Go clients on a machine, and ran 94347214 at 8 tasks a second through two resizes.

| | tasks | median, s | p99, s | against steady | longest call, s |
| --- | --- | --- | --- | --- | --- |
| Warm-up | 478 | 8.5 | 31.4 | | **20.6, a failed gate** |
| Steady | 805 | 6.5 | 20.9 | | 2.9 |
| Growing | 610 | | 31.0 | 1.42, 1.57 | 3.5 |
| Shrinking | 901 | | 45.5 | 2.36, 1.61 | 8.1 |

One night machine had lost half of its processors, and its three nodes went in and out of service. The Go clients failed the gate too, with calls of up to 112 s, all on one starved machine.

**A new owner fetched a whole log for each frame.** The planner had moved a hot shard to a node without its records. Twenty-five frames were being written there at once, so their records lay among each other,
and reading ahead in the log fetched them all for each frame that was read. Reads timed out after 3 s and began again. The owner now names the records that it wants. In its test, a frame of 98 KB had cost 1,705 KB.
A reader in the owner's own zone now also goes to the old replica there. This probably explains [an earlier run's calls of 93 s](bounded-queues.md#a-resize-on-full-links), which we had blamed on the background connection.

**The day nodes' traffic with the bucket doubled, and we blamed compaction.** Once the oldest frames were being deleted, they read 255 to 330 MB/s from it and stored 220 to 250, for 135 written.
A pack is half dead for a minute, is rewritten, and then dies. The counts do not say what each request was for, so this is inferred from when it began. It is at most part of the cause, since [a later run](#six-nodes-peak) had nearly as much with no frame deleted. A shard that is losing data now leaves its packs alone for their first ten minutes.
We first spared all young packs, which only delayed the shrinking of a bucket at rest, and five tests said so. The steady window had ended before the first deletion, so it was also too easy a baseline.

**The slowest frames at 60 nodes were slower than at six.** [Placement](placing-frames.md) judged a node by the lower quartile of its commits. A machine that keeps losing its processors has a good quartile and a bad mean, and a frame waits for the sum. It now uses the mean.

**Leavers flush first.** With 54 of 60 nodes leaving, the six that stay would fetch and store all that is unflushed. Each leaver now flushes a shard before it hands it off, for up to 20 s, at its background rate.
[An earlier try](resizing.md#at-half-of-the-peak) lost when the store was one machine and a handoff could wait for the bucket. Run 2 had this change, but only 2.6 and 3.6 GB were unflushed, so it does not show the gain.
Handoffs are no longer paced by their lease holders, since a holder's contacts travel with the shard.

## Run 3

This ran cdb5f790, with those changes, on new machines with 100 Go clients each. They were slower: bare TCP gave a day node 300 MB/s, and 8 tasks a second turned out to be 90% of their peak.
So it cannot be compared with run 2, and does not show what any of the changes gained. The steady window had 1,155 tasks, with a median of 10.9 s and a p99 of 52.9 s.

| resize | growing | shrinking | longest call, s | Go clients: growing, shrinking |
| --- | --- | --- | --- | --- |
| 1 | 0.79 | 0.75 | 1.5 | 1.7, 1.3 |
| 2 | 0.71 | 0.54 | 1.9 | 3.6, 1.4 |
| 3 | 1.07 | 0.96 | 5.1 | 2.1, 1.5 |
| 4 | 1.06 | 1.07 | 3.7 | 2.5, 1.5 |
| 5, with a burst | 2.24 | 1.30 | **11.0, a failed gate** | 2.1, 2.4 |
| All five, of 2,391 and 1,708 tasks | **1.48** | **1.17** | | 2.8, 1.8 |

The ratios under 1 flatter. Between the resizes the same six nodes had a p99 of 21 to 29 s, though those windows lose their longest tasks to the next growing.

The burst was meant to leave 20 GB unflushed: at 60 nodes, 38 machines wrote up to 30 GB at full speed. Only 5.8 GB was left at the shrink, so that case is still not run. The burst took five night nodes out of service,
and five calls took 10 to 11.2 s, mostly in connecting. The slowest traced calls that name a node all name one machine, whose three nodes had used up its processors. It was sending up to 6,000 packets a second again. That stretch is scored apart, as a node being down, and gave 1.83.

**Sound day nodes were taken out of service seven times,** each for a slow journal, and twice with no resize under way. Their caches were on the journals' disks. The kernel wrote back half a minute of the cache's writes at once, at 400 to 600 MB/s for about 8 s.
The cache now starts writing back each MiB as it fills. In the closed loop below, each disk took an even 130 to 210 MB/s, and no node was taken out. That was under two minutes, so it does not prove the cure.

## Run 4

This ran ff882ea0 on new machines with run 3's layout. A closed loop of 70 s gave 7.4 tasks a second, while two day nodes were losing up to 3.5 cores each. The run therefore had 6 tasks a second.
The steady window had 1,499 tasks, with a median of 8.1 s and a p99 of 35.6 s. **Every gate held, and no node was taken out of service.** So spreading out the cache's writes seems to have cured run 3's fault.

| resize | growing | shrinking | longest call, s | Go clients: growing, shrinking | GETs while growing |
| --- | --- | --- | --- | --- | --- |
| 1 | 0.89 | 0.95 | 1.1 | 1.4, 1.6 | 6,000 |
| 2 | 1.03 | 0.87 | 1.4 | 3.7, 1.6 | 15,000 |
| 3 | 1.15 | 0.67 | 4.0 | 5.3, 1.3 | 45,000 |
| 4 | 0.82 | 0.90 | 2.2 | 4.5, 1.5 | 45,000 |
| 5, with 18 GB unflushed | 1.11 | **2.20** | 1.5 | 3.0, 2.7 | 45,000 |
| All five, of 1,970 and 1,775 tasks | **1.05** | **1.95** | | 3.9, 2.1 | |

The Go clients' steady p99 was 0.90 s, and their longest call took 5.4 s. The caches were still warming in the steady window, and a day node was losing two cores, so the mounts' ratios flatter somewhat. Between the resizes the p99 was 20 to 23 s, in windows that lose their longest tasks.

**Our way of making the backlog spoiled the fifth shrink.** For 53 s the stores were held to 120 MB/s in all, and the workers wrote 1,000 files of 20 MB, each in a new folder. We made those folders in the tree's root, 20 a second.
A folder that keeps changing gets no lease on its attributes, and the kernel needs those for each path through it. So every path of every task asked the root's owner. Starting a program took 26 s at the median, where it had taken 1.5, though no call was slow.
Only 0.9 tasks a second ended, and the others ran into the shrink. That shrink's frames had a p99 of 42.6 s against 31.7, with half as many tasks again as usual. The drain took 33 s, against 12.

On one machine, a failed look-up three folders deep took 39 µs. With 20 `mkdir`s a second in any folder of its path it took 750 to 1,900 µs, zoned. Release 0.3.0 went from 44 to 390 µs, flat, so this is not new.
The kernel sends the same request for a check of permissions as for `stat`, so the mount cannot answer one from the folder's access lease and not the other. It would have to check all permissions itself, which [S15](bugs/S15-access-misleads-a-squashed-root.md) rules out.

**Loading the hot lists made growing worse.** The first growing had no lists to load, and was the calmest. From the third on, each new node loaded 400 to 500 MB, beginning at the moment when it took its shards and their clients.
That took the night machines from about 2.3 busy cores to 3, which is all that they give. The loading was probably at its narrowest window already. It now pauses while the routing table keeps changing (9eea6c18).

**That change's gain has not been measured.** We tried twice. In the first try our script started the shares before their tree was set up. In the second, a machine that held a twelfth of the bucket was lost for good before the first resize.
Calls that needed it waited for minutes, and the mounts saw no wrong answer and no error.

## Earlier releases on run 4's machines

The same load drove their mounts, but at 4 tasks a second and through two resizes. In a closed loop 0.3.0 had done 5.6 tasks a second in its warm-up, then 4.3, and 3.4 once it had taken a node out. The first version's peak was not measured.
The first version cannot report its phases, and 0.3.0's run lost two load machines. So this table scores all three alike, by the tasks that were due within 60 s of each order to grow or shrink. It leaves out run 4's fifth resize.

| | 45dd56a | d3706c6 | ff882ea0 |
| --- | --- | --- | --- |
| Tasks a second | 4 | 4 | 6 |
| Tasks in each of the three windows | 444 to 477 | 443 to 456 | 1,433 to 1,564 |
| Steady median and p99, s | 9.3, 49.4 | 6.3, 35.9 | 8.1, 35.6 |
| p99 against steady, growing | 3.56 | 4.67 | 0.90 |
| p99 against steady, shrinking | 4.81 | 3.39 | 1.02 |
| Calls of mounts that took over 10 s | 670 | 343 | 0 |
| The longest, s | 105 | 71 | 4.0 |

Release 0.3.0 took nodes out of service at least 89 times, and its Go clients' p99 went from 0.8 s to 135 s while it grew.

**One audit of 0.3.0 did not find a frame in its folder's listing.** It reported no failed read of that frame, which was probably among those that it read by name. The tree was deleted before we had seen this, so the cause is unknown.
No audit of a later commit has shown it, but we cannot name a change that would have fixed it.

## Six nodes' peak

On the machines of run 3, 200 mounts ran whole tasks back to back beside 3,700 Go clients. Each column is one run of 65 s, after 45 s of warm-up.

| | d3706c6 | 1dd0d9fa |
| --- | --- | --- |
| Tasks a second | 5.0 | 8.9 |
| The same, in the warm-up | 6.2 | 7.8 |
| A task's median wait, s | 40 | 17 |
| The longest call, s | 7.0 | 1.4 |

One of 0.3.0's nodes lost half its processors to its host, and nodes were twice taken out of service. So the gain is somewhere from 1.3 to 1.8 times, and the goal was 2.
A node sent about 185 MB/s and received 165, or 58% of bare TCP. Its tunnel was as busy as it gets, since most packets are small. The nodes also read 213 MB/s from the bucket and stored 248, for about 175 written. Most of that reading is each zone warming its cache, since in [run 4](#run-4) it fell to 43 MB/s within five minutes. We have not traced the storing.

## The studio's peak

The 60 nodes of run 2 served `cached-read` to 25 machines, `lookups` to 13 and `frames-fsync` to 6, all at once for 70 s, in one run. After 35 s, 18 nodes were drained, which took 39 s. Every gate held, and the longest read took 4.4 s.

| | measured | the target |
| --- | --- | --- |
| Reads | 5.8 GB/s | 25 |
| Look-ups at the servers | 237,000 a second | 300,000 |
| Writes | 0.37 GB/s | 1 |

Just before, bare TCP sent 8.8 GB/s from those 24 machines. A write is sent on twice and stored once, so the nodes sent about 6.9 GB/s, or 79% of that, with a quarter of the machines leaving halfway.

## 300 nodes

On 94347214, 3,800 Go clients rendered through 12 -> 300 -> 12, with eight nodes on each machine of 4 cores. No node had over 5 shards after 31 s, and the drain took 12 s. **The gate of 10 s failed,** with calls of up to 130 s.
The machines of 200 clients ran out of processors in their handshakes, and most stayed so for 100 s. Nodes were declared down 59 times, though none had failed.

[Two feedback loops in a starved client](connections.md) were then removed. The second run was on 1bf08ea7, and also had half as many clients on a machine, so it does not separate the two. At 300 nodes, one zone's processes were frozen for 20 s. **Every gate held.**

| | the change took, s | p99 against steady | longest call, s |
| --- | --- | --- | --- |
| Growing | 17 | 5.6 | 3.0 |
| A zone frozen | | 9.9 | 3.5 |
| Shrinking | 12 | 3.5 | 2.7 |

The steady p99 was 0.64 s. A light task is three times slower at 300 nodes even at the median, probably because it connects to most of the nodes that it needs. Besides the frozen ones, night nodes were declared down 18 times.
These machines allow a process 20,000 descriptors, and a client takes two on each day node, so 20,000 clients could not be run on them.
