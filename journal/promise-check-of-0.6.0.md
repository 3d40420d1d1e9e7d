# An outside check of the promises of 0.6.0

A tester, a model that had written none of Shoal, listed what 0.6.0 newly promises, and wrote a checker for that. It ran this and [the two earlier checkers](promise-check-of-0.4.0.md) on b313bf27.
A second tester, also a model, repeated the check on 8b9c7970, after the last fixes to the file system. The checkers are not in this repository.

**No run showed lost data, or a stale or wrong answer to a call.** Four calls in finished runs passed a limit on time. Reading the last fix then found two ways in which a watcher still misses a `close`.

## Method

Clients record each call with its answer, its start and its end, while local clusters of 3 to 18 nodes suffer faults. Afterwards the nodes' disks are deleted, everything is read from the bucket alone, and `shoal fsck` must pass.
Two clusters at a time shared six saturated cores, and kept their journals and buckets in memory. The machine's load was about 180 in the repeat.

The new checker has three mounts, two more in an office, and a site cache. It judges kept names against a twin on a local disk, each sector of long writes and appends, and the events of three watchers.
Its 21 steps freeze, cut off and crash mounts, damage the site cache, cut every node's power, and strike each stage of a shrink.

## The runs

| Part | b313bf27, seed 62 | 8b9c7970, seed 7319 |
| --- | --- | --- |
| What is new | It passed, with 696,285 look-ups, 52,451 reads and writes, and 49,721 events. | It had **one violation**, with 681,045 look-ups, 41,113 reads and writes, and 51,877 events. |
| The same with seed 7320 | It was not run. | It passed, with 879,911 look-ups, 60,369 reads and writes, and 59,655 events. |
| Plain calls, in 14 steps and a disaster | It had **two violations** in 468,123 calls. | It had **one violation** in 413,115 calls. |
| Ways of reading, locks and killed jobs | It passed, with 43,536 calls. | It ran out of time after 32,263 calls, in the ninth of its 11 groups. The last three then ran apart, and passed with 9,836 calls. |
| Snapshots, clones, quotas and ACLs | It passed 4 of its 20 steps, with 42,729 reads and writes. The rest were not dealt. | It passed 8 of them, with 106,769. The rest were not dealt. |
| The project's own tests of the journal, and six seeds of its simulator | They passed. | They passed. The seeds first ran out of time, as the tester had begun other work on their cores. |

## The violations

| What happened | Whose it is |
| --- | --- |
| A copy of the last 16 KiB of a mapped, growing log took 11.2 and 10.9 s on b313bf27, and 11.0 s on 8b9c7970. Each was in a resize, and gave the right bytes. | It is the product's, and matches [M37](bugs/M37-a-slow-fill-of-a-busy-log-starves.md). In the last case no other call on that file took 1 s meanwhile. The cause was not proved. |
| An exchange of two folders took 4.2 s while another mount was paused. The checker allows 3 s, and 1 s of slack. | The wait for the paused mount kept promise 10, since other mounts saw the exchange after 2.5 s. The rest was probably the wait for an office's mount to follow both folders. Exchanges took a median of 1.4 s in that tree, and 0.2 s in those that no office used. The checker charges the whole call to the silent mount, and was left so. |
| The part that ran out of time has 485 calls with no answer, and one failed command. | They are the checker's. All ended after it had begun to stop its cluster. |

A first run of plain calls on b313bf27 was interrupted after 386,518 calls. Its record has 18 violations of that last kind. It also has a rolling restart that the checker ended after 150 s, which is [an open lead](leads-0.6.0.md#stalls).

## Three changes to the checker

The new checker's first run on b313bf27 had 495 violations. Its author then changed it in three ways, which the second tester judged.

| Violations | The change | The judgement |
| --- | --- | --- |
| Four reads of 3 MiB had a torn sector. | Buffers are aligned to sectors. | It is sound, since a read is one step only up to 1 MiB. Each damaged stretch ends at a split, inside a racing write. The record lacks the bytes, so that is no proof. Long calls from unaligned buffers are no longer checked. |
| Fourteen events named a new file by its folder's old path. | Such events are only counted. | **This is the product's behaviour, and the judge is now weaker.** No page allowed it then, and the manual has since 53f211d8. The judge sets no time, where the manual says "just after". The repeat had 13 such events. Each came within 0.3 s of the rename or on the watcher that is paused, and each path was removed again within 0.2 s. |
| In 477 cases a new watcher lacked part of the tree after 10 s. | It gets 40 s from `ready`. | No page gives a time for `--existing`, but **the judge is now weaker**, also for that watcher's live events. With 10 s from `ready`, 169 cases remain. All are of one watcher, whose first events took 12.4 s to record, for an unknown cause. Both records of the repeat pass with 10 s from `ready`. |

## The judges can fail

- A test binary that left out five safety rules gave 5,712 violations, of names, appends and watchers, and by errors. The judges of bytes found nothing in that run.
- A real record is spoilt in 33 ways, and two legal races must pass. All 33 were caught on b313bf27, and 32 on 8b9c7970. The other one replaced the record's real violation with its own, so the count did not rise. It is caught when it is added to the record.
- The step that damages a journal's last sectors also passes without the rule of [the stamps](stamped-sectors.md). So only the project's own tests check those.
- The earlier checkers' own controls were not repeated.

## Two closes that are still missed

[F53](bugs/F53-an-empty-file-never-gets-its-close.md) came from a close that named an earlier version than the inode had. Its fix covers new births. A search for more of that kind found two cases on 8b9c7970, and neither loses data.

- **An empty file is made under 0.5.0, and is still open while the nodes are upgraded.** Of 30 such files, 21 had no `close` 70 s after they were closed. All 30 had one if they had been written to, or were made under 0.6.0 and met only a restart.
- **A Go program's last write is made, but is cancelled while its answers are lost for 10 s.** In a simulated cluster, the file's later `Close` gave no event in ten minutes. With a cut of 3 s it did. A killed job on a real mount got its `close` in both tries.

## What was not reached

- The check did not reach promise 9 on slow replicas, or 12 on flat resources. Failover and silent mounts had too few trials for a 99th percentile, and no disk came back as an old copy.
- It did not reach upgrades, salvage, backups, import and export, `--save-on-close`, writable mappings, spot nodes, gateways, credentials, the autoscaler, systemd, Kubernetes, calendars, alerts or the Go client.
- Of what is new, it missed kept names through a suspend or on an older kernel, a hurried shrink, and a site cache's times and access rules. It also missed empty files' closes, several writers of a watched file, a watcher's limits, `du`, `find`, full disks and lossy zones.
- It used no real disks, separate machines or real S3.
