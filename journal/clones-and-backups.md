# Clones, removal and backups

## The problem

Bringing a shot back from a snapshot with `cp` copies every byte through one worker. A backup meant stopping the farm.

## A clone is an ordinary change

An inode's number is its record's position, so each file needs a record whatever we do. A clone is therefore one more kind of change, with a ticket, and gets exactly-once, quotas and permissions for nothing.
It is born on its source's shard, since a count of users that spanned shards would not survive a salvage. Each new folder is put on its source's shard too, so most files get their names in the same record.

A cloned chunk keeps its source's version, or it would look dirty. But it must not look older than the marks before the clone, or those would keep it. So its `Born` is the clone's position, and its stamp is the later of the two.

Checksums cover the inode's number. The first design had cache nodes verify a cloned piece under its origin's name, and sum it again. We send it through the owner instead, as a layered chunk goes. That changed nothing in the cache, and costs a cold read one more hop.

A clone of a live tree could have taken a snapshot first. That would let any artist pause every shard, and would fail while any node is down. So it goes file by file.
A file that is dirty again after its flush, such as a running job's log, is kept still by [a private mark](bugs/O90-a-clone-of-a-busy-file-mixes-versions.md) on its shard alone.

## Jobs run on the target's shard

| Option | Verdict |
| --- | --- |
| Run the walk in the command | It was built first, and is still in 70628ef8. A closed laptop left half a shot under a hidden name, and each file cost a message over the artist's link. |
| List jobs in the configuration, as the first design had it | It was not built. Any artist could spend epochs, and `rm` would not work while the bucket is down. |
| Let each shard take its own folders apart from a queue, as an adoption tags them | It was not built. It would scale best, but permissions, hard links and the end of the job would each need a protocol. |
| A row on the shard of the target's folder, whose owner runs the same walk | It was chosen. Handoffs and takeovers carry the job, and the log fences a deposed runner. |

A deposed runner can still make changes, since it is an ordinary client. So each run builds under a name of its own, and the one rename that others see is logged first. That rename names its inode, or a runner that woke from a pause could remove a new tree at the old path.

That was not enough for the hidden name itself. A tester, a model, cloned files during resizes, and one clone that succeeded left a whole copy under such a name, where it counted towards the quota.
It showed once, and was not repeated. By reading, the old runner's last request had followed the shard to its new owner, and taken effect after the new run had tidied up. Now each of a runner's changes names its owner's epoch, and any other owner of the job's shard refuses it (`RuleFenceRunner`).
The target's folder is on that shard, so a run sees every name that an earlier one will ever make there. A node of 0.5.0 ignores the epoch, so the race stays until the upgrade is over.

The runner has the node's credential. Each change names its principal for the audit log, and the walk checks each inode against a vendor's project.

The first draft used a client with leases. Its node's death would then also have been a worker's, and shards keep removed files for a silent worker for a day. The runner now reads without leases, and does not poll.

`shoal rm` walks the tree twice. If it renamed first and then met a folder that it may not empty, the rest of the shot would be left under a hidden name.

## A backup is checkpoints

| Option | Verdict |
| --- | --- |
| Write the snapshot's rows as fresh runs in the target | It was not built. Every backup would send all the metadata again. |
| Copy each shard's checkpoint, and extract the snapshot at the restore | It was chosen. A second backup sends only the runs that have been written since. It shares its copying with the restore of a stopped bucket. |

The first design had owners copy. That needs the target's keys on every node, and a target that the cluster can delete from is a poor backup. So the bytes pass through the command.
That limits a backup to one machine's link: 2 PB would take 18 days at 10 Gbit/s. Dealing the shards out to several machines is the next step.

An owner keeps its objects for 30 s after each request from the backup. That promise does not move with the shard. If an object vanishes, the backup takes the shard's next checkpoint, of which it has most already. The same failure twice is damage.

A repeat takes a new snapshot and not the killed one, which might be a month old. The packs are mostly the same, so little is sent again.
It trusts the objects that the target has, since reading them back would cost as much as the first backup. `--verify` reads them, for a target that may have been damaged.

## Figures

These are single runs with 3 nodes and 64 shards on four cores of a busy machine. The shot has 100,000 files of 6 KB in 500 folders. A clone's work goes by chunks and not by bytes, so files of 200 KB should cost the same.

| What | Figure |
| --- | --- |
| A clone, of the live shot or from a snapshot | It takes 6.3 and 6.4 s. Beside a build on the same cores it took 9.6 and 16 s. |
| What the bucket grows by | It grows by 16 MB, which is 0.08% of a shot of 20 GB. |
| `shoal rm` | It takes 6.2 s, of which the command's own processor time is 5.8 s. Beside the build it took 21 to 25 s. `rm -rf` through a mount took 22 s for a tenth of the files. |
| A first backup, of 666 MiB | It takes 11 s. |
| A second, after 20 MiB were written | It sends 21 MiB. |
| Its restore | It takes 7.5 s. |

Later single runs used the same cluster, with the jobs inside it. The shot had 100,000 files of 200 KB, or 20 GB.

| What | Figure |
| --- | --- |
| A clone of the live shot, and one from a snapshot | They take 7.3 and 5.3 s, and the bucket grows by 35 and 26 MiB, or under 0.2%. |
| `shoal rm` | It takes 6.2 s. |
| A clone whose command and all of whose nodes were killed after 2 s | The repeated command took 14 s from the nodes' start. The tree's count of files was then exact, and `fsck` found nothing. |
| A backup of 560 MiB under load, killed with 183 MiB sent | The next sends 378 MiB. |
| One more, after 30 MiB had changed, and in another run 36 MiB | They send 38 and 36 MiB. The latter's restore had the snapshot's bytes, modes, owners, links and times, while the original ran on. |

## A backup in the middle of an adoption

A snapshot keeps no past rows of the queue of adoption. So a tree that was restored from such a moment had a project with half its files uncounted, and nothing left to count them. We first only documented `fsck --repair`,
until a seed of the simulator restored such a backup and failed. Keeping past rows for the queue would be exact, but would burden every adoption. Queueing every project's folders at each restore would walk the whole tree.
Now a mark records whether its shard's queue had anything, and only such shards queue their projects' folders again.

## Details as of 0.6.0

A cold read of a clone goes through its shard's owner, and not straight to the bucket.

- Each object's checksums are verified as it is read, and the store verifies another as it is written. If the tree's own bucket is damaged, the command names the objects and makes no backup.
  `--verify` also reads back what earlier backups have sent, and replaces what is damaged. A damaged pack never replaces another.
- A second backup of one snapshot replaces the first. If an upgrade has been finalized in between, both stay, since the previous release can run only the first. `--keep` counts both. `--verify` then fails if the first lacks an object or has damaged metadata.
- A snapshot from between a salvage and its `shoal fsck --repair` is refused, since a backup lacks what the repair needs. So is one of which a salvage has found no record in the configuration or the watermarks.

A clone or a removal of a tree is a **job**, which is a row on the shard of its target's folder. That shard's owner runs it through a client of its own, which holds no leases (`ops/trees/runner.go`).
The job logs its one visible rename before making it, so a successor and a deposed runner can only make the same one.
A removal **condemns** each folder before it empties that, and the owner then refuses the folder's rename. A clone ends by asking each folder's owner what has arrived there behind its walk.
