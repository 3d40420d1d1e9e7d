# What an idle process costs

## The problem
Sixty idle nodes used 1.7 times the first version's processor time, and Go clients had lost too. Night nodes share their cores with renderers, so that time is the farm's.

The chores themselves are cheap. In a profile of 24 idle nodes, the scheduler had 46% and the runtime's monitor 9%, while receiving and answering messages had 11% and building reports 5%. So the cost is the number of wake-ups.
A node woke about 200 times a second, nearly half of them for two timers of each shard. An ordinary system call after an idle spell also sets the monitor polling every 20 µs.

## What each change gains
Six clusters of 60 nodes idled at once on a quiet virtual machine of 32 EPYC cores, with 1,024 shards, and journals in memory. Each run started new clusters, waited 20 s, and summed the threads' `schedstat` over 10 s.

| | Cores, in three runs | Thread switches a second |
| --- | --- | --- |
| The first version, 45dd56a | 1.28, 1.37, 1.34 | 35,000 |
| Before, 380f411c | 2.28, 2.30, 2.21 | 63,000 |
| Raw socket calls alone | 1.52, 1.58, 1.53 | 34,000 |
| Chores on a grid alone | 1.70, 1.76, 1.69 | 39,000 |
| Both | 1.27, 1.32, 1.26 | 23,000 |
| **Both, and the links' watches on the grid** | **1.12, 1.13, 1.09** | **17,000** |

Every row includes the local cluster's own meter, which wakes each node ten times a second.
The finished code, 28809f41, then idled beside two releases, with journals on disk. It used **1.23, 1.03 and 0.99 cores**, against 1.32, 1.25 and 1.22 for the first version, and 2.40, 2.14 and 2.05 for 0.6.0.
Two timers then had to leave the grid again. After that, 0483f8d3 took four turns with the first version on a quiet machine, and used **1.11, 1.15, 1.01 and 1.06 cores** against 1.22, 1.25, 1.24 and 1.16.

**Raw socket calls** do not tell the runtime, so they do not wake its monitor. They [had been deleted](cost-of-a-write.md#trials) because they do not shorten a write, which was the wrong measure for them.
Twenty Go clients that connected to 60 nodes and made 1,000 calls a second used 6.8 to 7.1 s of processor time with them, and 7.6 to 7.9 without, in six turns each.

**The grid** (`base/clock/grid.go`) has a moment every 250 ms, at a phase of the process's own, and periodic chores wake only then. It belongs to the `Clock`, so the simulator seeds its phase.

- It follows the timers' clock. A first trial used the calendar, which steps. The lease clock drifts against the timers in the simulator, and would have given two ticks for one moment.
- A sleep ends at the nearest moment, up to 125 ms early. Watchers, probes and owners count their ticks or measure the gaps, so they get a ticker whose first tick alone is moved.
- Heartbeats and leases are not on it. A standby's round went from 200 ms to 250.

**A link's watch** ticks 500 ms after a call opens, nearly always to find that it has been answered. A trace of a watcher showed 61 such timers a second. The first tick is now on the grid, and the second makes up for the shift, so a silent peer is pinged and given up exactly when it was.
Stopping the timer at each answer was not tried: it would put two timer operations into every call.

A lone write of 8 KiB seemed slower at first: its median was 926, 1,034 and 1,012 µs before, and 945, 1,120 and 1,033 with the raw calls and the grid. That was one cluster on each side.
With three on each, it took 1,130, 900 and 891 µs with the raw calls, and 1,129, 907 and 890 without. The grid was not timed again in that way.

## Tried and not kept
**No reports on a flat network.** Replicas' [early answers](early-answers.md) save a hop, which is worth nothing where zones are microseconds apart. Clusters of six nodes took six turns at a frame of 560 writes of 8 KiB, with journals on disk.

| Flat, in µs for each write | Median time | The mount's processor | The nodes' |
| --- | --- | --- | --- |
| With reports | 945, 1,120, 1,033 | 403, 470, 434 | 1,310, 1,540, 1,436 |
| None while the quickest round trip is under 400 µs | 935, 1,081, 1,069 | 268, 306, 307 | 1,190, 1,373, 1,354 |
| None while the heartbeats' mean is under 1 ms too | 961, 1,132, 1,083 | 267, 319, 302 | 1,209, 1,422, 1,373 |

It saves a third of the mount's processor time for a write, and no waiting. It was left out for three reasons.

- The quickest round trip alone would bring back [the fault under load](loaded-commits.md#early-answers-had-switched-themselves-off). But the heartbeats' mean is 480 to 750 µs on a flat, quiet machine, since each wakes threads, so it needs a second threshold. Both are guesses, and the quickest trip was itself over its own in 2 of 26 samples.
- The simulator and `shoal check` have flat networks, so early answers would drop out of the fault tests, or be in them only by the luck of the load.
- A cluster in real zones gains nothing.

**A mount's timers on a grid.** Its four loops of 200 ms were made to wake together. Two idle mounts with their keepers went from 0.034 cores to 0.032, which is within the noise.

## What stands in the way
- **A mount** with its keeper uses 0.017 cores, against the first version's 0.004. The keeper has about 40% of that: it looks at the serving process 20 times a second, and the margin of the leases rests on that period.
- **2,000 idle Go clients** cost six nodes 0.29 cores, and their own process 0.22, on five busy cores. Apart from the scheduler, the largest part at both ends is the ping on each waiting poll, by which a client finds a dead contact.
- **A node** still wakes for each heartbeat and poll that it gets, and its probe syncs four times a second.

## A busy node's processor time
These are shares of six nodes' samples in `perf`, on five cores. Nothing was changed, since no part that can go is above a few percent.

| | Four writers of 8 KiB | Tiles from memory, 53,000 a second |
| --- | --- | --- |
| Writing and syncing the journal | 21% | |
| The scheduler | 20% | 19% |
| Sending, in the kernel | 12% | 17% |
| Encrypting | 2% | 14% |
| Checksums | | 12% |
| Receiving | 5% | 10% |

A tile is summed twice: its blocks are checked, and the part that is sent gets a sum of its own. Dropping either would leave a moment in which a flipped bit goes unseen.

## Two timers left the grid again

The poll of the watermarks and each shard's look at its tiering [failed tests by chance](tests-on-crowded-cores.md) on the grid. They were taken off it after the figures here were measured, so a node now wakes more often than those show.
