# What the checks gave on release 0.3.0

[The page on testing](../docs/internals/testing.md) says what each check does.

## Real processes

    shoal check SCENARIO --seed 41 --trials N

Each scenario runs 6 nodes in three zones, 1,024 shards, 2 mounts and 3 Go clients, and records every call. A search
looks for a legal order, Porcupine judges the record if it finds none, and an undecided search fails. A fresh client then reads back every acknowledged byte. A killed node
loses its unsynced writes. A stall leaves out the time in which no service is owed, as when two zones are down or the journals are full.

Service has resumed when every client has written to each of 48 directories. A takeover waits out a lease of 3 s, so one further second of delay, as from a busy disk,
misses the 4 s goal. A mount's goal is one lease, and 0.5 s for the change itself.

Each of these passed on commit `e42a741`, three at a time on 12 busy cores of one virtual machine with Linux 7.3. Of 3.2 million calls, 229 got no answer, all in the three scenarios that kill mounts.

| Scenario | Trials or length | Calls | Longest stall, s | Worst time that has a goal, and the goal, s |
| --- | --- | --- | --- | --- |
| chaos | 2 minutes | 210,863 | 4.72 | |
| gray | 1 minute | 143,085 | 3.19 | |
| every-way | 2 minutes | 145,625 | 4.61 | |
| remounts | 1 minute | 166,868 | 0.55 | 0.50, 10 |
| hard-cases | 1 | 278,504 | 2.66 | |
| full-journal | 1 | 66,884 | 0.59 | |
| bad-bucket | 1 | 14,378 | 2.43 | |
| stale-owner | 2 | 193,991 | 3.13 | |
| node-kill | 5 | 201,568 | 3.20 | 3.31, 4 |
| node-pause | 5 | 210,058 | 3.04 | 3.07, 4 |
| node-cut | 5 | 216,355 | 3.14 | 3.20, 4 |
| zone-kill | 5 | 188,129 | 3.16 | 3.20, 4 |
| zone-pause | 5 | 182,857 | 3.18 | 3.22, 4 |
| zone-cut | 5 | 178,979 | 3.22 | 3.25, 4 |
| replica | 4 | 349,865 | 3.15 | 0.12, 1 |
| disaster | 2 | 79,702 | 4.82 | |
| empty-disk | 2 | 55,976 | 3.20 | |
| old-disk | 2 | 66,793 | 3.15 | |
| mount-pause | 3 | 57,760 | 3.01 | 3.01, 3.5 |
| mount-cut | 3 | 56,182 | 2.97 | 2.97, 3.5 |
| mount-kill | 3 | 55,013 | 2.89 | 2.89, 3.5 |
| killed-jobs | 2 | 86,579 | 2.87 | 6.28, 10 |

`shoal check soak --duration 1h --seed 741558491` passed on commit `4f45fb6`, on 6 cores of a busy machine. It went through 326 faults and 259 resizes with 33 million calls, all right, and none over 4.5 s.
A node's live heap rose by up to 19 MiB after the first sixth. Profiles of a like run [trace that](../journal/leads-planning.md#the-soak-of-an-hour) to its cache of metadata, which was still filling.

In hard-cases a write of the burst waited 76 s for room in the journals. The tests run zone-cut, disaster, old-disk, bad-bucket, mount-kill, killed-jobs and a short soak
on a smaller cluster, and judge their answers but not their goals of time. Runs on separate machines were last made on [earlier releases](../journal/earlier-results.md).

## Simulator

On commit `3997d76`, 2,998 of 3,000 seeds from 3,000,001 on passed. One showed [T21](bugs/T21-a-full-overlay-waits-for-a-flush.md), and one a false alarm of `shoal status` that has been fixed. None lost data or gave a wrong answer.
The journal has the [other runs](../journal/leads-planning.md#new-seeds) of this release.
A seed runs the nodes' and Go clients' own code in virtual time,
through storms of the faults above mixed with scaling, and is judged as a scenario is. One seed in four ends with a fault that strikes a group: joiners behind a firewall, nodes that are cut off together, or a zone's disks or packets. One in eight fills the journals with records far larger than their requests. One in four at last damages two zones' disks or puts them back, after which a file may be refused, but never missing or wrong. A seed has no mounts, up to 18 nodes
and up to 64 shards. Two seeds in five make batches, packs, pages and tables tiny, and `simulation.SeedsReachEveryLimit` fails if
one of those limits is never reached. Each seed ends with `fsck`. `go test ./...` runs a sample.

    go test ./internal/testkit/simulation -run '^TestSeeds$' -seeds A-B

## Disasters

A seed destroys disks in two or three zones under load, salvages through a bucket that damages a fifth of its replies, and does both again.
It has up to 9 nodes and 6 shards. From seed 1,000,000 on, its operator also stops, drains and restores backups while machines come back unasked.
1,000 such seeds from 3,100,001 on passed on commit `3997d76`. A bound must be within 5 s of the oldest lost change, or of
the beginning of a cut that had just ended, unless the disaster came within 2 s of a start, or took the watermarks. It must always be true. A cut may be of the planner's node.

    PACKAGE=disaster internal/testkit/simulation/sweep.sh A B

## Outside suites

On commit `8733d7a`, with three local nodes, pjdfstest passes all 8,827 tests. It needs `fs=EXT4` in its `conf` to run that many, because it checks that rename sets ctime only on
file systems that it knows by name. `fsx -N 20000` passes with mappings, also with io_uring and with `O_DIRECT`.

The rest was run on release 0.2.0 only. fsx passed with AIO. Of xfstests' generic tests, 301 were tried: those that need no block
device, cloning, quotas or full disk. 122 of them skipped themselves. Every one that 0.1.0 had passed still passed. Those that failed want access times,
devices, setuid programs, holes that are exact to a block, space that `fallocate` reserves, locks in `/proc/locks` or a writable overlay. About a dozen more outlasted a limit of two minutes or of 3 GiB.

The mount's tests also passed on Debian's Linux 6.1 under emulation, apart from seven that need shared mappings and three that were too slow there.
