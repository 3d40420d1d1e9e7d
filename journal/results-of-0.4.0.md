# What the checks gave on release 0.4.0

Release 0.4.0 is eeab5a3f. The later commits that this page names are in the history only as one, e2f03edb.

[The page on testing](../docs/internals/testing.md) says what each check does. These are all the runs that one tester, a model, made before the release. [The simulator's sweeps](seed-sweeps.md) and [an outside check of the promises](promise-check-of-0.4.0.md) have pages of their own.

All ran on one virtual machine with Linux 7.3, on a flat network. A soak had five cores, and everything else shared three more. Other work kept the rest of its 32 cores and its one disk busy.
The code was frozen at `9eea6c18`. Commits `eeab5a3f` and `2215d3f4` are from before its last fixes. Nothing here was repeated after the fixes that followed the freeze.

## Scenarios

Each of these passed. The calls are those of the recorded load, and a stall leaves out the time in which no service is owed.

| Scenario | Commit | Seed | Trials or length | Calls | Longest stall, s | Worst time that has a goal, and the goal, s |
| --- | --- | --- | --- | --- | --- | --- |
| hard-cases | `eeab5a3f` | 934267434 | 2 | 880,438 | 1.57 | |
| hard-cases | `9eea6c18` | 3602 | 2 | 565,025 | 4.04 | |
| upgrade | `eeab5a3f` | 80344452 | 1 | 876,618 | 3.00 | |
| upgrade-night | `eeab5a3f` | 80344452 | 1 | 851,729 | 3.30 | 3.20, 10 |
| upgrade-calm | `eeab5a3f` | 80344452 | 1 | 898,040 | 1.00 | 0.97, 1 |
| chaos | `eeab5a3f` | 590956047 | 1 minute | 187,793 | 3.02 | |
| snapshots | `eeab5a3f` | 590956047 | 1 minute | 211,041 | 3.20 | |
| gray | `eeab5a3f` | 590956047 | 1 minute | 320,035 | 2.79 | |
| remounts | `eeab5a3f` | 590956047 | 1 minute | 174,504 | 0.52 | 0.58, 10 |
| every-way | `eeab5a3f` | 590956047 | 1 minute | 164,346 | 2.89 | |
| save-on-close | `eeab5a3f` | 590956047 | 1 minute | 185,628 | 3.28 | |
| immutable | `eeab5a3f` | 590956047 | 3 | 306,176 | 3.19 | |
| full-journal | `eeab5a3f` | 590956047 | 2 | 160,332 | 1.37 | |
| bad-bucket | `eeab5a3f` | 590956047 | 2 | 34,592 | 3.33 | |
| disaster | `eeab5a3f` | 590956047 | 3 | 149,794 | 3.36 | |
| stale-owner | `2215d3f4` | 870628167 | 4 | 418,951 | 3.15 | |
| empty-disk | `2215d3f4` | 870628167 | 4 | 151,116 | 4.46 | |
| old-disk | `2215d3f4` | 870628167 | 4 | 164,664 | 3.18 | |
| killed-jobs | `2215d3f4` | 870628167 | 4 | 177,435 | 3.00 | 6.27, 10 |
| replica | `2215d3f4` | 870628167 | 4 | 246,750 | 3.08 | 0.31, 1 |
| mount-pause | `2215d3f4` | 870628167 | 4 | 86,119 | 3.01 | 3.01, 3.5 |
| mount-cut | `2215d3f4` | 870628167 | 4 | 79,822 | 2.88 | 2.88, 3.5 |
| mount-kill | `2215d3f4` | 870628167 | 4 | 82,570 | 2.92 | 2.92, 3.5 |
| node-kill | `eeab5a3f` | 870858868 | 4 | 187,136 | 3.02 | 3.09, 4 |
| node-kill | `2215d3f4` | 870628167 | 4 | 209,414 | 3.14 | 3.14, 4 |
| node-pause | `eeab5a3f` | 870858868 | 4 | 175,546 | 3.42 | 3.42, 4 |
| node-cut | `eeab5a3f` | 870858868 | 4 | 182,761 | 3.04 | 3.04, 4 |
| zone-kill | `eeab5a3f` | 870858868 | 4 | 178,666 | 3.18 | 3.18, 4 |
| zone-pause | `eeab5a3f` | 870858868 | 4 | 163,201 | 3.27 | 3.27, 4 |
| zone-cut | `eeab5a3f` | 870858868 | 4 | 170,338 | 3.25 | 3.25, 4 |

The scenarios from stale-owner on had 4 trials each, where `all` gives some of them 20. By a mistake two runs wrote to one log, so the figures of stale-owner to mount-pause on `eeab5a3f` were overwritten. Those six left no evidence of a failure.
The run on `2215d3f4` was then stopped by hand at node-pause. `upgrade-calm` met its goal with only 27 ms to spare.

## The soaks

**The first soak failed its rule on growth.** It ran on `eeab5a3f` with seed 986230485, through 258 faults and 186 resizes. All 33 million calls of render night and 603,913 recorded ones were right, and none took over 3.5 s.
But the late median of `n3`'s goroutines was 1,208, against a limit of 1,204. The other 19 figures kept within their limits.

| In each sixth | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| goroutines of `n3`, median at work | 1,117 | 854 | 1,264 | 1,261 | 1,267 | 1,130 |
| seconds in which `n3` was active, of 600 | 186 | 173 | 132 | 131 | 317 | 423 |
| goroutines of `n0` | 1,124 | 1,185 | 1,405 | 1,327 | 1,207 | 1,176 |
| live heap of `n0`, MiB | 90 | 99 | 108 | 110 | 114 | 121 |
| live heap of `n3`, MiB | 87 | 96 | 98 | 101 | 109 | 111 |
| descriptors of the first mount | 105 | 114 | 122 | 118 | 123 | 130 |

No goroutine leaked. Nine profiles from minute 12 to the end caught `n3` at its idle level. Its groups of goroutines then had 326 to 353 members: 345 in the first, and 341 in the last.
The limit came from the five minutes in which the node was active in the second and third sixths, in short spells. A sample counts as at work from the node's first shard on, so short spells probably lowered that median.
The soak does not keep its samples, so that last step is inferred. We left the rule as it is, since there was no time to prove a new one as strict. A better one would compare samples that have like numbers of shards.

The heaps rose by 24 and 31 MiB, as [0.3.0's did](results-of-0.3.0.md) by less. Between the early and the late profiles, the largest growth that both nodes share is 6 to 7 MB of metadata blocks, which fits a cache that is still filling.
The rest was not traced, nor were the mounts' descriptors. An hour does not show that either levels off.

**The second soak passed, under the same rule.** It had been planned for the frozen code, and ran on `9eea6c18` with seed 139419226, through 273 faults and 203 resizes. All 33 million calls of render night and 603,622 recorded ones were right.
The longest call of render night took 3.2 s, and the longest stall of the recorded load 5.2 s. The mounts' descriptors stayed at about 116 from the third sixth on. The nodes' heaps rose again, by 23 and 29 MiB.

We also took profiles of its two spared nodes, 407 of them while no shard of theirs was unserved. A node had 4.1 goroutines for each of its 0 to 342 shards, and up to 565 for connections to the bucket.
Without those two kinds, each median after the first sixth lay between 389 and 406, with no trend. So the rule on goroutines mostly measures how many shards a node happens to have.

## Costly tests

These ran one at a time on `2215d3f4`, though beside a scenario on the same three cores. Six of seven passed. `mount.TestAppendsGoOnWhileTheirLogIsSentAndEmptied` **failed** with EIO from `sendfile`, which is now listed as [M32](bugs/M32-a-copy-fails-while-its-source-shrinks.md).
The eighth only runs hard-cases with seed 3602, and that command is in the table above. The gateways' tests need a kernel that this machine lacks, and [their page](gateways.md) has their runs.

## The three hard cases

Each ran once on `9eea6c18`, on three cores. Nothing was stale, corrupt or lost, and no call failed. All are far below [the target's size](main-job.md).

| The case | What was run | Result |
| --- | --- | --- |
| The cluster grows from 6 nodes to 60 with millions of hot files and 4,000 clients, and an owner wakes from a pause of 20 s. | `render-night --clients 100 --peak 60 --assets 50000 --rate 1`, with frames of 1 to 2 MB. `n1` was paused for 20 s as the growth began. | Growing took 50 s, and shrinking 29 s. The longest call took 3.8 s. |
| The bucket throttles a burst until the journals are full, among millions of small files. | `hard-cases`, with two bursts of 2.2 GB at 5 PUTs a second, among about 5,000 files. | A write of the burst waited 46 s for room, and 66 s in the run on `eeab5a3f`. |
| A node with 200 GB unflushed drains while others crash. | `bench drain --bytes 2GB`, at 10 PUTs a second. Two of its three crashes came during the drain. | The node was safe to terminate after 15 s. The longest call took 3.0 s. |

In the first of these, three sound day nodes were kept out of service for slow large packets. Sixty nodes shared three cores, which is the likely cause, but we did not trace it.

## Render night

The gates held in every run. The first four have the default sizes for three cores: 6 to 12 nodes, four mounts, 3 tasks a second and frames of 1 to 2.5 MB. They have far too few tasks to give a ratio of waits.

| Run | Commit | Longest call, s |
| --- | --- | --- |
| plain | `eeab5a3f` | 0.21 |
| `--kill` | `eeab5a3f` | 2.47 |
| plain | `9eea6c18` | 0.18 |
| `--kill` | `9eea6c18` | 0.21 |
| `--peak 60 --spot --kill --rate 1`, in which 54 spot nodes vanish, with frames of 1 to 2 MB | `9eea6c18` | 1.03 |

Three nodes' processes were also killed in turn on `9eea6c18`, at 80% of a peak of 9.7 such tasks a second, by [the method used for early reads](early-reads.md).
The longest reads took 0.55, 0.77 and 0.65 s, against a goal of 1 s. The longest writes took 2.54, 2.82 and 2.98 s, against 4 s.

## Outside suites

These ran on both `eeab5a3f` and `9eea6c18`, with three local nodes. pjdfstest passed all 8,827 tests. `fsx -N 20000` passed with `-R -W` on a default mount, also with `O_DIRECT`, and with its mappings on a mount that had `--writable-mappings`.
One more run, with `-W` alone on a default mount, stopped at its first `mmap` with ENODEV. That is the documented refusal, since fsx's descriptor can write. It was built without AIO and io_uring.
