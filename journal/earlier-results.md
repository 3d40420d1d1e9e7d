# What the checks gave on earlier releases

All of these were taken on releases 0.1.0 and 0.2.0, at the commits that they name. Testers then found well over a hundred bugs that none of them had shown (`bugs/`).

## Real processes

    shoal check SCENARIO --seed 1 --trials N

Each scenario runs 6 nodes in three zones, 1,024 shards, 2 mounts and 3 Go clients, and records every call. A search
looks for a legal order, Porcupine judges the record if it finds none, and an undecided search fails. A fresh client then reads back every acknowledged byte. A killed node
loses its unsynced writes. A stall leaves out the time in which no service is owed, as when two zones are down.

These runs are of commit `6e1d00b`. They ran five at a time, beside other work, on one 32-core virtual machine with one disk and Linux 7.3,
at a median load of 165 and a highest of 270. Of 4.04 million calls, 199 got no answer, all in disaster and mount-kill, which kill mounts.

| Scenario | Trials | Verdict | Calls | Longest stall, s | Time with a goal: median, worst and goal, s |
| --- | --- | --- | --- | --- | --- |
| chaos | 2 minutes, 10 faults, 7 resizes | passed | 281,969 | 3.55 | |
| gray | 1 minute, 3 faults, 3 resizes | passed | 197,340 | 3.66 | |
| soak | 2 minutes, 9 faults, 9 resizes | passed | 351,305 | 3.52 | 3.05, 3.05, 10 |
| every-way | 2 minutes, 15 faults, 13 resizes | passed | 176,251 | 3.99 | |
| remounts | 1 minute | passed | 198,906 | 2.59 | 1.44, 1.44, 10 |
| hard-cases | 1 | passed | 282,782 | 1.07 | |
| stale-owner | 2 | passed | 180,407 | 3.01 | |
| node-kill | 5 | passed | 240,038 | 3.11 | 3.05, 3.18, 4 |
| node-pause | 5 | passed | 242,261 | 3.07 | 3.02, 3.09, 4 |
| node-cut | 5 | passed | 242,200 | 3.20 | 3.06, 3.21, 4 |
| zone-kill | 5 | passed | 217,748 | 3.17 | 3.18, 3.20, 4 |
| zone-pause | 5 | passed | 212,623 | 3.61 | 3.17, 3.61, 4 |
| zone-cut | 5 | passed | 296,931 | 3.62 | 3.21, 3.63, 4 |
| replica | 4 | passed | 219,799 | 3.20 | 0.06, 0.06, 1 |
| disaster | 2 | passed | 91,187 | 7.16 | |
| empty-disk | 2 | passed | 106,496 | 3.15 | |
| old-disk | 2 | passed | 144,558 | 3.22 | |
| full-journal | 1 | passed | 68,261 | 0.88 | |
| bad-bucket | 1 | passed | 14,894 | 2.68 | |
| mount-pause | 3 | passed | 67,393 | 3.01 | 2.10, 3.01, 3.5 |
| mount-cut | 3 | passed | 59,538 | 2.86 | 2.85, 2.86, 3.5 |
| mount-kill | 3 | passed | 60,439 | 2.88 | 2.87, 2.88, 3.5 |
| killed-jobs | 2 | passed | 90,667 | 2.88 | 4.63, 6.30, 10 |

With fewer than 100 trials, p99 is the worst. Service has resumed when every client has written to each of 48 directories.
A mount's goal is one lease, and 0.5 s for the change itself. Where a scenario has several such times, the table has the highest.
A takeover waits out a lease of 3 s, so one further second of delay, as from a busy disk, misses the 4 s goal.

In [hard-cases](../docs/internals/testing.md#the-hard-cases) no service is owed while the journals are full, and a call of the burst waited for up to
92 s. The woken owners there and in stale-owner refused all 99 requests that lay in their sockets.

Nine scenarios ran again on commit `fa4900d`, at a load of up to 240. Eight passed. In hard-cases every answer was right, but one write
stalled for 10.24 s after service was owed again. The cause is not known.

[Every-way](../docs/internals/testing.md#every-way-of-reading) judged 69,309 reads and 11,328 changes. It has reached no verdict on an older kernel.

On commit `897c079`, git, `rsync -aHX`, tar, SQLite with two writers, Python imports and fio with verify each wrote on one
mount and checked on another, once, while the cluster went between 6 and 9 nodes and a node was killed. All passed, and so did `shoal fsck`.

## One hour

    shoal check soak --duration 1h --seed 1

[The soak](../docs/internals/testing.md#the-soak) passed on commit `41de8aa`, on a like machine at a median load of 15, through 359 faults, 293 resizes and 7,216 throttled requests.
Render night ran 10,976 tasks, made 27.9 million calls and wrote 38 GB. Every gate held, and the longest call took 3.44 s. Of the 548,595
recorded calls beside it, none failed.

| Median in each sixth | 1 | 2 | 3 | 4 | 5 | 6 | Limit for 5 and 6 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| a node's resident MiB | 273 | 293 | 284 | 283 | 293 | 307 | 362 |
| a node's live heap, MiB | 117 | 122 | 122 | 127 | 136 | 139 | 154 |
| a node's goroutines | 681 | 666 | 721 | 692 | 728 | 686 | 848 |
| a node's descriptors | 170 | 170 | 169 | 165 | 167 | 174 | 213 |
| a mount's resident MiB | 165 | 164 | 165 | 168 | 168 | 172 | 213 |
| a mount's live heap, MiB | 85 | 86 | 88 | 89 | 91 | 93 | 113 |
| a mount's goroutines | 57 | 57 | 55 | 53 | 55 | 57 | 87 |
| a mount's descriptors | 77 | 79 | 83 | 83 | 85 | 87 | 107 |
| the fullest journal, % | 33 | 30 | 32 | 31 | 32 | 29 | 48 |
| the bucket, MiB | 3,775 | 4,272 | 4,670 | 4,505 | 4,678 | 4,854 | 5,646 |

The other measured node and mount were alike. Heaps, the mounts' descriptors and the bucket stayed within the rule, but had not levelled off.

## Separate machines

These runs are of commit `be4bc26`. The only later change of behaviour is the fix named below. Each node had a virtual machine of
2 cores, or 1 if it joined, and a journal of 256 MiB. One more machine had the stand-in store, and one 2 mounts and 3 Go clients.
A crash is a power loss that drops unsynced writes. After each run `shoal fsck` found nothing.

**The hard cases together** follow the steps of [hard-cases](../docs/internals/testing.md#the-hard-cases). `--excuse` covers the first 300 s, so these runs
check answers, and not the 10 s limit. The bursts' own gate on slow calls failed, and their other gates held.

    shoal check watch $mounts $cluster --duration 360s --excuse 300s --seed N
    shoal bench burst $cluster --bytes 2GiB --writers 16 --tree T --share I/2 --start-at TIME    # one share on the mounts, one on Go clients

| | seed 1 | seed 2 |
| --- | --- | --- |
| verdict, and calls | passed, 934,737 | passed, 1,023,502 |
| fullest journal, and requests throttled | 100%, 271 | 100%, 110 |
| the owner's pause | 32 s | 20 s |
| of the new nodes' 384 shards, those that came after the waking | at least 366 | all |
| dirty on the draining node, and its drain through two crashes | 103 MB, 49 s | 76 MB, 12 s |
| frames read back after its disk was deleted | 2.3 GB | 2.2 GB |
| longest call of the burst | 80 s | 33 s |
| longest 1 KiB write, and read, by other clients in 48 directories | 77 s, 0.75 s | 25 s, 2.2 s |
| longest stall after the excuse | 1.6 s | 1.6 s |

Neither run shows how the woken owner answered reads that lay in its sockets: the first sent them too late, and the second's
record of them was lost. In two such runs on commit `b95d965` it answered 150 such requests, and refused them all.

**Other faults**, with `--duration 320s --seed 1` and no excuse, **failed**. Of 924,568 calls none gave an error or a wrong answer, but
three reads waited for 12 to 18 s during the first of these faults:

- a zone cut from the bucket, and then power loss of a second zone
- a zone cut from the other nodes, but not from the clients or the bucket
- a one-way partition of a node
- a node paused for 20 s
- a node back from power loss with an empty disk
- power loss of all six nodes at once

Commit `41de8aa` has such a read turn to another zone. `cache.ZoneThatAnswersButCannotFetchCostsOneWait` checks that, but it has
not been run on separate machines.
