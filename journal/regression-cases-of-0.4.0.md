# What the regression cases gave on release 0.4.0

Release 0.4.0 is eeab5a3f. The later commits that this page names are in the history only as one, e2f03edb.

Testers of earlier releases, all models, left a script or a Go test for nearly every bug that they found. The scripts are kept outside the repository.
Each starts real processes, and judges the result by itself. A model ran them again for this release, on Linux 7.3, with up to twelve at a time on six cores of a busy machine.

**No case showed a regression, and every bug that still shows is among the [known issues](../docs/reference/known-issues.md).** One cluster did not start, which is [unexplained](#one-cluster-that-did-not-start).

## The listed bugs

The list has 142 rows, which name 157 scripts and 59 Go tests. Each script ran with `SHOAL_WRITABLE_MAPPINGS=1` and without it.

| scripts | eeab5a3f, with | eeab5a3f, without | 9eea6c18, with | 9eea6c18, without |
| --- | --- | --- | --- | --- |
| passed | 149 | 129 | 148 | 63 |
| show a known issue | 6 | 3 | 6 | 3 |
| end at a refused mapping | 0 | 23 | 0 | 23 |
| end at a refused procedure | 2 | 2 | 2 | 2 |
| gave no verdict | 0 | 0 | 1 | 0 |
| not run | 0 | 0 | 0 | 66 |

The code was frozen at 9eea6c18. The last column has every script of the worst rank, and every one that had failed before.

Of the Go tests, 58 pass, without the switch on the first commit and with it on the second. `TestNarrowFailsIfAFileOfTheCopyHasNoOriginal` went with `shoal narrow`, which `shoal import` has replaced.

| known issue | script | without the switch |
| --- | --- | --- |
| U1 | `direct-read-from-disk-into-mapping` | It passes, since the mapping is refused. |
| U2 | `munmap-after-close-confirms-lost-stores` | The mapping is refused. |
| U3 | `killed-mount-shows-stale-mapping` | It shows. |
| U4 | `lmdb-hangs-for-good-on-two-workers` | The mapping is refused. |
| U7 | `walk-beside-a-folder-rename` | It shows. |
| U8 | `job-behind-a-stuck-rename-outlives-sigkill` | It shows. |

### Refused mappings

All 23 map a file shared through a descriptor that can write, which fails with ENODEV. SQLite calls that "disk I/O error".
The scripts were not written for a refusal, so several print a loss that is none. `sqlite-wal-worker-dies-busy` counts 50 commits of a job that never began,
and `read-into-mapping-loses-bytes-in-failover` waits until its time limit for a job that has ended.

We saw the error itself in 19 of them, in four by logging each failed `mmap`. Of the others, three store through the result of `mmap` without checking it, and one discards SQLite's message. Those four were judged by reading them.

### Procedures that have been replaced

| script | its procedure | what happens now |
| --- | --- | --- |
| `salvage-after-a-restore-brings-back-the-undone-run`, `salvage-of-journals-after-a-restore-loses-flushed-frames` | Copy a backup over a bucket that is not empty. | The start is refused: "a backup has been copied over this bucket … make a new file system with `shoal restore --from BACKUP`". The scripts ignore that, and give up waiting. Both pass if the bucket is emptied first. |
| `narrow-with-swapped-folders-succeeds` | `shoal narrow` | The command is unknown, which the script counts as a pass. |

## The other cases

These 59 ran on eeab5a3f, and four more in a guest. They cover faults of a cloud, deployment, and the bugs of the first release. All pass but these:

| script | what it shows |
| --- | --- |
| `kernel-lease-is-not-broken` | U12 |
| `zone-dies-two-seconds-after-a-node` | J5: 68 of 1,024 shards wait. It passes with a gap of 4 s. The known issue spoke only of a reboot, and now covers this. |
| `known-gaps` | U5, and what the manual says of inotify, atime, and ACLs on a tree without them |
| `plain-use`, `mapping-undoes-write`, `sqlite-wal-two-hosts`, `unkillable-mapping` | A refused mapping. Each passes with the switch. |

The spot case had `--spot`, and the dead workers' case had the switch. That one's longest call took 9.9 s of an allowed 10.

The guest was emulated, with systemd and the package, on Debian's Linux 6.1 and 6.12. On both, `automount-hangs`, `fstab-line-gives-up-at-boot`, `fstab-line-loses-a-frame-at-shutdown` and
`mount-goes-with-the-service-that-made-it` pass. So does `plain-use`, but for writable shared mappings, and read-only ones on 6.1.

The cases on a cloud's faults and on deployment gave the same on 9eea6c18, also in the guest on 6.1. SlowDown was repeated only at a tenth. The guest's 6.12 panicked as it booted, before Shoal ran, and was not tried again.

## One cluster that did not start

On 9eea6c18, `sound-files-give-eio-and-fsck-names-none` once gave up because `status --wait` had not ended after 40 s. It had passed twice on eeab5a3f, and passed six more runs on 9eea6c18.
The script keeps no logs. It chooses its nodes' ports before they listen, so another program may have taken one, but that is a guess.

## Two failures that came from running cases side by side

- **Cold reads under SlowDown took 18 and 20 s,** at shares of 30% and 50%, while nine other cases ran. We suspected the pacer. Beside at most one other case they took 3.2 and 8.3 s,
  and 221ea3c6, in turn with those runs, took 4.8 and 4.9 s. Each figure is the longest call of one run. So the bound of 10 s needs spare processors. We did not find out whether the nodes or the script's proxy lacked them.
- **A mount did not exit after `umount`,** in `boxed-mount-errors`. Other cases make mount namespaces, which keep a copy of every mount alive.
  The failure came again when we made such a copy on purpose, and the case passes in a namespace of its own.

## Whether the known issues are still true

The tests that must fail in every run are checked by CI. The 24 that run only on request ran once each, shortly before 9eea6c18. Eighteen showed their bug.
Those of N7, K18 and T23 passed, as did one each of N28 and U8, which proves nothing of a race. K6's did not end within five minutes. N28's other test gave ENOENT, which its entry lacked.

Under default options three known issues can lose confirmed bytes. J13 and J14 need bad disks in two zones. K14 needs none: a killed mount's failed write can land on its rerun's.
That takes a mount which systemd does not hold.

## Not run

`real-store` ran on MinIO in its three forms, and not on SeaweedFS or Ceph. The twelve scripts that measure speed or room were left to the benchmarks.
