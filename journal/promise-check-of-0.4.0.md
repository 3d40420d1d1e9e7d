# An outside check of the promises of 0.4.0

Release 0.4.0 is eeab5a3f. The later commits that this page names are in the history only as one, e2f03edb.

A tester, a model that had written none of Shoal, listed what the manual and the reference promise. It recorded what real clients sent and got back while nodes failed under load, and judged that record.
The checker is a separate program that shares no code with `shoal check`, and is not in this repository. An earlier tester, also a model, wrote its judges of plain POSIX calls.

## Method

Each run had a local cluster of 6 to 18 nodes, 1,024 shards and three mounts, on six cores of a busy machine. Its journals were of 256 MiB, and they and the bucket were in memory. The bucket answered in 50 to 200 ms.
Client processes made the calls, and each call was recorded with its answer, its start and its end.

After the faults, every process was killed in the middle of a flush, the caches and one zone's disks were deleted, and everything was read back. The cluster was then stopped, all its disks were deleted, and everything was read again
through a bucket that damaged its replies. `shoal fsck` had to pass both times.

A stale, torn, lost or non-linearizable answer is a violation. So is any error, any panic, any system call of over 10 s, and a lone write that misses a shorter promised time by over 1 s.
Only waits for the bucket, for a second zone, or for the caller's or a lock holder's own mount are excused, and only the errors that the reference allows on a killed or cut-off mount.

| Promise | How it is judged |
| --- | --- |
| Files, names, attributes, appends and locks | Porcupine looks for a legal order of each object's calls. Forty kinds of call are also repeated on a local disk, which must answer alike. |
| Snapshots | Three trees get one atomic change at a time from changing mounts, and a twin on a local disk gives each state's digest. A snapshot must show all three as they were at one instant of its command, and the same ever after. |
| Clones, exports and backups | Each is a further look at its snapshot. A clone is read again after its source has been overwritten and removed. A backup's first attempt is killed, and its second is restored and run. A clone of a live file counts as a read during the command. |
| Quotas | A project is one counter with a limit. Growth must be refused if, and only if, it would pass the limit. `shoal project list` must give that counter in the end. |
| Immutable files | A tree is made immutable while two mounts write to it through open descriptors. From one instant of the command on, every write must fail and every read must agree. The tree is then removed, and another is made at its path. |
| Saving on close | Every look at a frame must show its writes up to some point. That point must be past all that had returned, or past the last `fsync` if the `close` failed. After a loss, `close` and `link` must fail. |
| Import | A changing tree is imported again and again, and half of the rounds begin with an attempt that is killed if it has not ended within 30 to 280 ms. Readers must see whole files, and after a success the trees must be the same. |
| The audit log | It must have each acknowledged removal in one project once, and no other. |
| Upgrades | The cluster and its mounts start as 0.3.0. Nodes are upgraded, killed, paused and taken back under the load. The upgrade is finalized as a node dies, the mounts are restarted during a drain, and the new features' load then begins. |

**Each judge can fail.** Each has sound records that it passes, and fails once one answer is doctored. The new judges have 20 such pairs. One run on real processes was also sabotaged: it misdated its snapshots, set other quotas than it recorded,
left trees mutable, excluded a folder from its imports, hid removals from the record, and denied that its mounts had `--save-on-close`. Each of those was caught, in 1,143 violations.

## Runs before the last

| Commit | Run | Calls | Faults | Result |
| --- | --- | --- | --- | --- |
| eeab5a3f | New features, six steps | 129,702 | 12 | One create was wrongly refused, which is [P9](bugs/P9-a-project-with-room-refuses-a-create.md). The checker also took 74 right answers of ENOENT for errors. |
| eeab5a3f | Upgrade from 0.3.0 | 1,231,278 | 20 | It passed. |
| f19365ff | New features, all steps | 325,317 | 29 | Two `snapshot create` commands failed, since they began while every node was dead. |
| f19365ff | Plain calls, default mounts | 781,295 | 20 | It passed. |
| f19365ff | New features, 12 drawn steps | 209,290 | 27 | It passed. |
| f19365ff | New features, during stops, drains and repairs | 116,928 | 13 | A `shoal warm` rightly failed, since the script named a folder that this load lacks. |
| f19365ff | Sixteen ways of reading, in turns | 70,879 | 16 | It passed. |
| 6e39491b | New features, 10 drawn steps | 314,386 | 24 | It passed. |

A first run was ended unjudged after three minutes, because its journals shared a busy disk.

The two failed commands said why, and changed nothing. We judged that right, and added it to the guarantees' exceptions. The checker now repeats a command that says so, but only while it has every node killed.
A search for more of P9's kind in the simulator found [P10](bugs/Q1-racers-for-the-last-room-are-refused.md), which is now much rarer but still open.
That change made P9's test flaky, since the test no longer always failed without its rule. A reviewer noticed, and the test was mended.

## The last run

It ran once, on commit 9eea6c18, and took 19 minutes. It found no violation in 2,136,529 calls and 65 faults. A fault is one command that kills, pauses, cuts off, restarts or destroys something.

| Part | Mounts | Round trip between zones | Calls | Faults |
| --- | --- | --- | --- | --- |
| Plain calls | default | none | 813,744 | 20 |
| New features | `--save-on-close`, ACLs and disk caches | 2 ms | 334,066 | 29 |
| Upgrade | made by 0.3.0, so with writable mappings | 1 ms | 981,290 | 16 |
| Ways of reading, and locks | default | none | 7,429 | 0 |

| Promise | Result |
| --- | --- |
| 1 and 5: durable and intact | They held. 24,448 calls read everything back after the two disasters. |
| 2, 6, 7, 11 and 13: right answers | They held. Jobs were also killed in the middle of 4,262 calls. |
| 3: elastic | It held between 6 and 18 nodes. The longest call in a resize of steady nodes took 3.2 s. |
| 4: safe when saturated | It held through a burst while the bucket was cut off, and a zone's death. |
| 8: quick failover | It held. After a single fault a lone write waited for at most 3.0 s. These are too few faults for a 99th percentile. |
| 9: slow replicas | The last run did not check it. In two earlier steps with a slow journal, no call took over 0.9 s. |
| 10: silent mounts | Nothing was stale. Its limit of 3 s was judged only for writes to unshared files. |
| 12: flat resources | It was not checked. |
| Snapshots, clones and backups | They held in 30,068 calls, with one restore. |
| Quotas and projects | They held in 35,633 calls. P10 did not show here. |
| Immutable files | They held in 76,877 calls. |
| Spot nodes | The promise held when six were paused, and then killed together with a zone. |
| Frames in pieces, with and without `--save-on-close` | The promise held in 114,132 calls. Cut-off mounts lost writes to 4 of the frames, and `close` said so. |
| Import | It held in 18,962 calls. |
| Upgrades, ACLs, the audit log and the Go client | They held. |

The check did not reach salvage, the autoscaler, the snapshots' schedule and `diff`, shared imports, expired or revoked credentials, gateways, drifting clocks, real disks or a real S3.

## A repeat after two more fixes

Two small fixes followed that run, so the same script ran on 07a64887, with seed 7001. Plain calls passed, with 901,931 calls and 20 faults.
**The new features' run had one violation** in 375,720 calls and 29 faults: a rename gave EISDIR, unlike its twin on a local disk. That is the error of [N7](../docs/reference/known-issues.md), but this load makes one change at a time, so it may be another bug.
The check's folder was removed during its third run. So the rename was not traced, and the upgrade and the edge cases were not repeated.
