# What a create holds its folder's lock for

## The problem

`crowded-folder --sync` made 0.37 of MooseFS's tasks, against a goal of 0.6. A task makes two files, and each mount makes one at a time, so four mounts finish at most 2/t tasks a second, where t is the time from one create to the next.

## What the kernel holds

An open with `O_CREAT` takes the folder's lock alone (`lookup_open` in `fs/namei.c`), and then sends three requests.

- GETATTR checks the permission to write. It cannot be cached, since the create before it has voided the folder's attributes (`fuse_dir_changed`).
- LOOKUP is answered from a lease that [was taken before the lock](cheaper-changes.md).
- CREATE is one round trip and one commit. The kernel raises `IN_CREATE` and `IN_OPEN` before it lets go.

A READDIR holds the same lock shared. A further GETATTR, of the new file, follows outside it.

## Where the time goes

Each process summed the times of its requests. Six nodes and four mounts shared one disk on 32 cores, with shape 7419, which has no renames. These are means in µs on the watcher's mount, from one run of each.

| | tasks/s | CREATE | of that, at the owner | from its answer to the next CREATE |
| --- | --- | --- | --- | --- |
| As it was | 758 | 2,033 | 1,606 | 680 |
| With readers passing early changes | 841 | 1,911 | | 666 |
| The same, with no watcher | 781 | | | |
| The same, with journals in memory | 1,159 | 1,194 | 894 | 673 |
| One task on each mount | 460 | 1,167 | | |
| MooseFS | 2,218 | | | |

The host was busier in the first three rows, so distrust differences under 10%. No create revoked a lease, and none waited for a look-up at the owner.
Of the 670 µs between creates, the handlers of GETATTR and LOOKUP take about 100, and the watcher's READDIRs 150. The rest is seven wake-ups in a row: the last caller, the next, and a worker and a caller for each request.

**The ceiling.** A commit with no queue takes 1,170 µs under the lock, and the kernel's part about 420. That allows 1,260 tasks a second, or 0.57 of MooseFS. With no disk at all we measured 0.52.
So one commit at a time cannot reach 0.6 on this machine. Three quarters of t is the commit, and 700 µs of that is the queue at the shared disk. Zoned, a create took 3,270 µs, and four mounts made 487 tasks a second.

## Readers pass the early changes that came after them

A read that met an [early](early-answers.md) record kept its folder's changes from being early for 30 ms, so that it could not wait for ever. A watcher that listed four times a second thus took the early answer from half of all creates.

That rule is for reads of several things. Every change to a folder rewrites its inode, so what is visible of one folder is always a state that it has had. A listing without inodes, or a `stat` of the folder, therefore waits only for the records that were logged before it came (`commit/arrival.go`).

| | Before | After |
| --- | --- | --- |
| Creates that are early, on four mounts | 50% | 97 to 99% |
| The same, for twelve simulated clients | 90% | 100% |
| Zoned tasks a second, one run | 475 | 487 |

The gain in time is within the noise.

## The commit outside the lock

[An earlier trial](creates-through-fuse.md) answered CREATE at once, and gave wrong answers. Commit 6e1667d62 tries again, and the next commit removes it.

- The owner tells the client as soon as it has logged the create. It has then decided every refusal, and lets no read pass the record.
- The mount answers CREATE. The caller waits for the commit in the new file's GETATTR, outside the lock. If the record is lost with its owner, that fails with ESTALE, and the kernel begins the open again.
- A later owner uses a lost record's position again, and so its inode number. The file therefore takes the number of an earlier record that is committed and made no inode.
- A lost record would leave inotify with a false `IN_CREATE` and `IN_CLOSE_WRITE`. So the mount searches `/proc` for watches of the folder, and sees new ones by their GETATTR.

| With the search left out | Without | With |
| --- | --- | --- |
| Flat: tasks a second; CREATE under the lock, µs | 841; 1,911 | 1,015; 1,057 |
| Zoned | 487; 3,274 | 725; 1,444 |

**It lost for two reasons.** We expected three times the rate. But the round trip and the wake-ups stay under the lock, and both grew with the load, so it reached only 0.46 of MooseFS.
And the search must see every process. On our machines root may not read the descriptors of process 1, so the sound form never switched itself on. Without the search, a failover shows a watcher what no local disk would.

| Reasoned, and not built | Why not |
| --- | --- |
| Refuse the first CREATE with ESTALE, commit while the kernel walks again, and answer the second from the result. | The second walk can end elsewhere, with no fault at all, and the file would have been made. |
| Log a reservation of the name before the lock, and confirm it afterwards. | It is two commits, rests on a guessed path, and still leaves a false event if the mount is cut off between them. |
| Give each caller a twin of the folder, with a lock of its own. | Watches and working folders stay with the old twin. |
| Do it only in a folder whose attributes never had a timeout, where no watch can have been added unseen. | Only a benchmark's folders are like that. |

## Files of mixed sizes

`mixed-folder --sync` made 293 tasks a second, and MooseFS 640. Half of the creates went to another shard, and a create took 6.1 ms on average, where a lock took 3.5.

| Option | Result, in tasks a second on four busy cores |
| --- | --- |
| Keep every file at home | Zoned, 189 and 188 against 129 and 146. With journals of 30 MB/s, 43 against 48. |
| Keep a kind of file at home if three in four are small, until its node commits slowly (commit c8dedfccb, removed by the next) | Zoned, 155 and 125 against 158 and 157. Flat, 141 and 184 against 161 and 158. |

The first gives up all other nodes' disks, and the second showed no gain. Both deserve a run on separate disks.

A spread file's rename and unlink still take two commits in a row. To overlap them, the decision would have to be logged before the vote is safe. The participant can still refuse, for an immutable file or a salvage, so a coordinator's successor would need to find out whether each intent had survived.
That changes recovery, snapshots and quotas, to save one sync and half a round trip on files whose bytes take far longer. It was not built.

## Job starts beside a changing folder

With 20 `mkdir`s a second in the root, `job-starts` kept 55 to 62% of its rate, on four cores and zoned. The goal is 70%. Kept names have made a quiet walk free, and a walk through a changing folder still costs one GETATTR.
The mount must then tell a step of a walk from a `stat` of the folder itself, which only the caller's kernel stack shows. At the root it also read the caller's name twice, to spot `df`.
It now reads the name once, and keeps both files open. That took the name from 16% of the mount's processor time to under 3%. One run then kept 63%, but three later ones, with the mount's polling, kept 54 to 63%. So no gain in the rate is shown. The stack still takes 15%, in the kernel's look-up of symbols.

The request itself cannot go. A timeout would let `stat` show old times, since the kernel voids a folder's times and its mode together. A lease would make each `mkdir` wait for every worker.

## Source trees

With round trips of 2 ms, `tar x`, `cp -r`, `rm -r`, `git clone`, `rsync -a` and `chmod -R` each wait for one early commit for each call that changes something. In all but `rm -r` of another worker's tree, over 97% are early.
The one needless commit was `rsync`'s `fchmod` of its new file to the mode that it has, a sixth of its commits. [To spare a change of nothing](small-files.md#a-change-of-nothing) gave wrong times, and was undone.

G13 stays. The first `chown` of each entry must set a change time that other workers see and that outlives a failover, and that is a commit.

## Beside 0.5.0 and MooseFS

Commit a16aae7c0 took turns with both, flat, with six nodes and four mounts on four cores of a machine whose load was 80 to 150. Those cores were the limit, so a quiet machine gives other ratios. The tree is Go's `net`.
The burst is scaled down to 1,000 frames of 300 KB. Every goal but the burst's is missed.

| | This code | The other | Gain, by medians |
| --- | --- | --- | --- |
| `crowded-folder --sync` and MooseFS, tasks/s | 670, 621, 639 | 1,394, 1,441, 1,274 | 0.46 |
| `mixed-folder --sync` and MooseFS, tasks/s | 157, 167, 180 | 338, 407, 415 | 0.41 |
| `tar x` and 0.5.0, s | 2.30, 2.09, 1.96 | 3.34, 3.20, 3.11 | 1.53 |
| `cp -r` | 1.68, 1.34, 1.50 | 1.91, 1.34, 1.93 | 1.28 |
| `rm -r` | 0.63, 0.48, 0.47 | 0.89, 0.70, 0.80 | 1.66 |
| `git clone` | 1.64, 1.51, 1.45 | 2.65, 1.43, 1.77 | 1.17 |
| `rsync -a` | 2.88, 2.65, 2.56 | 4.44, 2.87, 3.48 | 1.31 |
| The burst and 0.5.0, MB/s | 95, 98, 105 | 72, 128, 105 | 0.93, within the noise |
| `job-starts` beside `mkdir`s and without, tasks/s | 6.5, 6.5, 6.9 | 12.1, 11.2, 11.0 | 0.58 |

## Two leads

**The slow burst did not come back.** One burst of 4,000 frames had run at 63 MB/s, straight after the mixed load. Seven more ran in that order on new clusters, at 177 to 234 MB/s, with no call over 0.1 s and no warning in any log. Its cause is still unknown.

**EIO on a half-deleted cluster** is what missing objects give. We stopped a cluster, and deleted its nodes' folders and the runs of half of its shards. Each folder on those shards then gave EIO, the log named the missing object, and `status` said that the cluster was not healthy.
The first case left no logs, so this shows only that deleting explains it. `shoal bench` then waited on that cluster until it was killed, also after SIGTERM, and we did not find out for what.
