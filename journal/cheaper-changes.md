# Copies, and the calls of a shared folder

## The problem

Release 0.3.0 sent almost no needless commit, but copies wrote 64 or 128 KiB at a time, and an untar slept at its folders. In a shared folder each name took a look-up at the owner, under the kernel's lock on that folder.
Backing files had also made each create a fifth slower, and nobody had noticed.

## What each change gains

Three nodes ran on four cores of a shared machine, with their journals in memory, except for the copies. Variants ran side by side and took turns. *Zoned* is `--zone-round-trip 1ms --local-round-trip 200us`. Distrust gains under 5%.

| Change | Before | After | What it costs |
| --- | --- | --- | --- |
| An empty file shows an `st_blksize` of 1 MiB | `cp` of 128 MiB, zoned, one run: 2.97 s | 1.11 s | Python buffers a new log by that size |
| The mount answers `copy_file_range`, a MiB at a time | The same within a mount: 5.11 s | 1.17 s | |
| A folder's `chmod` or `utimes` no longer waits out its name's timeout. This row includes the other changes to creates | An untar of Go's `net`, flat: 1.80 to 2.13 s | 1.36 to 1.61 s | Zoned, the folders never counted as busy, so it gains 3% |
| The replicas answer a lock themselves | `flock`, zoned: 2,726 µs | 1,786 µs | |
| A walk leases its names before the kernel locks the folder | `crowded-folder`, zoned: 487 and 517 tasks/s | 627, in one run | A wrong guess costs one look-up |
| The write-only open that creates a file gets no backing file | A create, flat: 690 µs | 533 µs | The file's next open may wait for the folder's lock |
| A writer's `close` reads no identity from `/proc` | 83 µs | 47 µs | |
| Nor does a change of names in the caller's own folder | 67 µs of a create's processor time, by a profile | None | A refusal costs a second round trip |
| The owner recalls the leases of a folder that is being emptied in one round | `rm -rf` after another mount's `du`, zoned: 1.42 to 1.59 s | 1.07 to 1.20 s | Holders look up again what was not removed |
| A mount has at least 12 of Go's processors | The mean rename of a job that pauses, flat: 2,197 µs | 1,035 µs | Medians rose by up to 10% on four cores |

## All together

Release 0.3.0 and this code took turns three times on a quiet machine of 32 cores, with six nodes and four mounts on one disk. This code also had the other changes of its day. Figures are medians, and the tree is Go's `net`.

| | flat, 0.3.0 | flat | zoned, 0.3.0 | zoned |
| --- | --- | --- | --- | --- |
| 8 MiB in 8 KiB writes, ms | 1,123 | 1,195 | 2,573 | 2,658 |
| `cp` of 128 MiB, ms | 1,810 | 828 | 3,375 | 1,071 |
| The same within a mount, ms | 3,236 | 864 | 6,190 | 1,060 |
| untar, ms | 3,502 | 3,195 | 7,323 | 7,119 |
| `chmod -R`, ms | 782 | 737 | 1,322 | 1,510 |
| `rm -rf`, with no `du` before it, ms | 952 | 754 | 1,402 | 1,533 |
| `crowded-folder`, tasks/s | 763 | 804 | 404 | 453 |

Only the copies gain much. A commit takes about 1 ms on that disk, and the other commands are a chain of commits, of which none was removed. Why the zoned `chmod -R` and `rm -rf` became slower is not known.

`shoal bench loads --duration 2s` also ran once for each of five shapes, flat, against MooseFS with `--sync`. These are Shoal's rates over MooseFS's. The kernel had no way to delay MooseFS's packets, so it did not run zoned.

| Shape | 1 | 2 | 3 | 4 | 5 | geometric mean |
| --- | --- | --- | --- | --- | --- | --- |
| `job-starts` | 1.68 | 1.68 | 2.30 | 2.54 | 2.01 | 2.01 |
| `republished-tiles` | 1.67 | 1.21 | 1.33 | 1.47 | 1.40 | 1.41 |
| `fresh-frames` | 1.35 | 1.35 | 1.34 | 0.76 | 1.45 | 1.22 |
| `crowded-folder` | 0.44 | 0.43 | 0.45 | 0.39 | 0.47 | 0.43 |

## Why each is safe

- **Copies.** After the reply, the kernel discards the pages at both ends of the range, with any stores in them (`__fuse_copy_file_range`). So a mount with writable mappings leaves copies to the kernel.
  A successor reads the source again, which may have shrunk. The receipt has the first length, and a repeat with another fails with EIO.
- **Folders.** The owner keeps a mount among the holders of a lease that it has surrendered, so a later rename still waits for the name's timeout.
- **Locks.** Every question about locks reads the latest state, and waits until that is visible. So none can miss a lock that was answered early.
- **Identities.** A caller whose groups were not read has access only to what it owns. Sending it as a plain user would be wrong, since a group can have less access than others do.

## Wrong guesses

Looking ahead first covered only creates, renames and unlinks, and gained nothing: 513 and 519 tasks a second. Each task also looks for its file with `stat`. That look-up holds the folder's lock shared for a round trip, which keeps the creates out just as well.

A fifth of renames took 10 to 20 ms, also under 0.3.0, but only if the job paused between its calls. The reply guard and the owner were suspected, and neither was waiting.
Each idle worker keeps one of Go's processors while it reads `/dev/fuse`, until the runtime's monitor takes that back, and after a pause the monitor looks only every 10 ms. A rename's seven requests use every worker in turn.
With the two processors of a small local cluster's mount, none was left to read the owner's answer.

## The limit

The kernel holds a folder's lock through a create, so one mount makes one file there for each commit, however many tasks it has. In `crowded-folder`, zoned, creates now hold that lock for 88% of the time. Only more mounts raise the rate.

`mount.TestCommonCallsCostNoMoreThanTheyDid` now counts the requests, round trips and commits of 14 calls. It turns the kernel's timeouts off, so that the counts do not depend on time. It has one shard, so it does not count transactions.
