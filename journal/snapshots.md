# Snapshots

## The problem

A tester, a model, tried Shoal as a studio would, and judged it fit only for output that can be rendered again. Its first reason was that nothing undoes `rm -rf`.

A snapshot has to be one instant across 1,024 logs, must not stall a render, and must survive flushes and compaction. A mistake in the last two deletes live data.

## Old rows stay in the shard's own store

| Option | Verdict |
| --- | --- |
| Pin one manifest for each shard | It was not built. A manifest points at bytes that are only in the journal, a flush stores only a chunk's newest version, and pinned packs could never be compacted. |
| Keep overwritten rows beside the live ones | It was chosen. Handoffs, takeovers and checkpoints needed no new line. |

A record must know whether the row that it replaces is from before the newest mark. We weighed three ways, and built only the last.

- **Look for a past row of this mark.** That needs no new field. But a look-up that finds nothing goes through every level, and may wait for the bucket. Every new name would also need a tombstone.
- **Add a field to inodes, entries and extended attributes.** That was the first design. An entry is also a message, and every tree would pay for it.
- **Write the position after the row's tuple.** Decoders ignore what follows a tuple, so no struct changed. A shard without marks writes none, and zero is rightly older than any later mark.

A chunk needs no stamp, since it has its version. That also lets a flush rewrite a chunk's row without making a past row.

The first design indexed changes by inode. We index each past row instead, so that deletion visits exactly the rows that it may drop.

Three reads would have put the bucket on a hot path, and each was avoided:

- The pipeline reads the old value of every key that it hides. A new past row or piece cannot have one, so the record says so.
- A mark is not hidden at all, or logging it could wait for the bucket in the middle of the pause.
- A flush looks for past chunks only for patches from before the last mark. So the flush of a new frame never scans.

## Flushing the past

The first design was to store a past chunk whole. That fails if its base cannot be read, and a flush must go on even then. It also leaves two rows racing to store one name.

So a chunk's dirty versions are flushed oldest first, one in each pack, and the record puts each under every later version that grew from it. A past version can then be a layer like any other.
A name is stored by exactly one flush, which is why a new piece needs no look-up. The price is one more PUT for each snapshot that caught the same chunk dirty between two flushes.

We had overlooked one case. An unlinked file is purged two minutes later, so each snapshot would have kept all that was removed in the two minutes before it.
A purge now dates its past rows by when the file lost its last name.

## The cut

The first design had the planner decide whether all shards are served. Asking the nodes with a pause of zero is simpler, works from any node, and opens the connections before the real pause.
It also finds a frozen node that is not yet known to be down.

The first design had readers apply the steps of a late transaction in memory. The finishing record now runs them once on the snapshot's rows, and stores the result with the mark.

Every path into a snapshot begins with its name, and only the root's owner knows that. A farm that renders from a snapshot would have sent it each step.
So a client trusts a name for one second, and a deletion waits that out, as does the reuse of a name.

The schedule keeps a count and not an age. With an age, a cluster that had been stopped for a month would have deleted every snapshot as it started.

## How it was checked

A model runs the real code of one shard, with flushes, compactions, purges, clones and deletions interleaved a step at a time. It discards what the state lets go of, and compares every snapshot with a full copy after each step.
It passed 600 runs of 120 steps, and fails without each of six rules. Half of the simulator's seeds take snapshots through their faults.

Neither found a wrong byte. They found these:

- A checker, not the product, failed on the EIO that a lying bucket is allowed to cause.
- A shard whose flush had failed while it had no patch never tried again, and held its writers back for 98 s. That bug was older than snapshots. Its cause was read from the trace and the code, and the seed was not replayed.
- With overlays shrunk to about 10 KiB and a bucket that takes up to 200 ms, 4 seeds of 240 stalled a call for 10 to 15 s. Two did so with the added changes alone, and no snapshot.
  Deletion now gives way while a checkpoint is due, and those seeds pace the added changes as the rest of their load. Two seeds of 200 still stall, for 10.2 and 10.3 s.
  Our guess is that a wait for room in the overlay has no queue, so that one call can keep losing.

## Figures

These are single runs on four cores of a busy machine, with 1,024 shards and a bucket that takes 50 to 200 ms. A pause is the time until every node has answered, and lasts about as long again until the marks arrive.

| What | Figure |
| --- | --- |
| `shoal snapshot create` on 3 nodes, with no file or with 10 million | It takes 0.3 to 0.4 s, which is two PUTs of the configuration. The pause is 1 to 3 ms. |
| 20 snapshots beside render night with 1,000 Go clients, from 3 to 6 nodes and back | The median pause is 5 ms, and the longest 33 ms. One needed six tries while shards moved. |
| That night with 200 older snapshots, against one with no snapshot at all | The steady median wait is 108 against 83 ms, and the p99 237 against 295 ms, of 121 tasks. It makes 3.45 against 3.73 tasks a CPU-second. Its frames were under 1 MB, and none was deleted. |
| A diff of 1,000 changes in 1,000 folders, among 10 million files | It takes 0.4 to 0.6 s, and 2.1 s just after all nodes were restarted. |

The first diff took 6 s, while a build ran beside it, and 5.2 s after the restart. It built and sorted both listings of each changed folder, and scanned the common parent once for each.
It now picks the changed names by their stamps, and scans each parent once. We did not time those two changes apart.
The sizes in `list` took 7 s, since a walk reads whole runs from the bucket. They take 0.05 s now that a shard without past chunks is not walked.

### Render night beside 200 snapshots

Three clusters ran at once on the same four cores of a very busy machine, so that each met the same noise. Each had 3 nodes, 4 mounts and 64 shards, with its folders in memory and a bucket without delay.
Each ran 1,543 of the light tasks that a small machine gets, at 2.2 a second, with frames of 250 to 625 KB. No frame was deleted, and there was no resize. This is one run.

| Cluster | Mean wait | Median | p99 | Tasks a CPU-second |
| --- | --- | --- | --- | --- |
| plain | 257 ms | 231 ms | 654 ms | 3.95 |
| with 200 snapshots of its inputs, and 3 more during the run | 260 ms | 235 ms | 614 ms | 3.88 |
| in a project with quotas, and with the audit log on | 258 ms | 233 ms | 648 ms | 3.90 |

Two tries with whole frames on 32 cores gave no comparison. In the first, our script gave the load too little time to get ready, and the second ran out of time.

### The pause with 4,000 clients

A trial build timed each shard from its pause until it went on. 4,000 Go clients, and 3 to 6 nodes with 1,024 shards, shared four cores of a machine whose load average was about 120.
Over 101 attempts, an attempt's longest pause had a median of 28 ms. Five first attempts took over 100 ms, and the longest 149 ms. A pause ends by a timer at 50 ms, so we take those for waits for a processor.
Two more runs had 4 of 83 and 3 of 64 over 100 ms, and the longest took 264 ms. In all three, tasks stalled and failed once the cluster began to grow. They also did in a run without snapshots.
The cores were nearly full, and no node was declared down. We did not find the cause, so the pause during a resize still needs a larger machine.

### Space after deletion

Three nodes held 60 files of 2 MiB, which a job kept changing while over 700 snapshots were taken in 230 s. A node was killed on the way. All snapshots were then deleted. These are single runs.

| The job | The bucket three minutes later, against the live bytes |
| --- | --- |
| replaces whole files | It fell from 7.7 to 1.01 times. |
| mostly overwrites 64 KiB in place | It stayed at 1.35 times. Without any snapshot or kill it fell to 1.10. |
| the same, and a worker died before the node | It stayed at 2.5 times, with 44 removed files kept for that worker. That is [L14](bugs/L14-a-dead-worker-keeps-deleted-files.md). |

No past row was left in the second case. Each snapshot turns a few overwrites into a layer of their own, where one flush would have written the chunk afresh. Layers may take a chunk up to twice its size.
Rewriting sooner would multiply what snapshots keep, so we left that.

In those runs unflushed bytes also grew 207 s old, since a chunk's versions are flushed one after the other. Each snapshot now brings a flush forward by a second. The first case ran with that, and its oldest bytes were 46 s old while the job wrote.

## Details as of 0.6.0

A snapshot is a **mark** in each shard's log. A node declares an attempt in the configuration, has every shard pause and say where its log ends, and then has each log the mark, but only at that end (`server/cut`).
If all succeed, the logs stood still at one instant. A transaction is in the snapshot if its decision precedes its coordinator's mark, so a participant that finishes it later stores its rows with the mark.

A record that replaces a row from before the newest mark keeps it as a **past row** in the shard's ordinary store. Handoffs, takeovers and checkpoints therefore carry snapshots unawares.
An index lists past rows by position, and both deletion and `diff` walk that.

A base or a layer that a past row or a clone needs becomes a **piece**, which is one row with its location and a count of users. Compaction moves it by changing that row.
A past chunk can still need the journal. The flush stores a chunk's versions oldest first, and puts each under all the later ones. A clone is born on its source's shard, so every count changes in one log.
If its source keeps changing, it reads from a **private mark** of that shard alone, which is removed afterwards.

A shard ends its pause by itself after 50 ms. If that was too short, the next attempts allow up to 300 ms.

`shoal snapshot diff OLD NEW` reads only what has changed, and the entries of the folders in which something has. If a changed file has hard links in several folders, or is a symbolic link, every shard also scans its entries.

`shoal snapshot list` says how many bytes of files deleting each snapshot would free, alone and together with all older ones. A removed file counts only once it has been purged, about two minutes later.
After a deletion the bucket shrinks as its packs are compacted. A file that was overwritten in small pieces between them is first written afresh. If its shard moves just then, it can keep up to twice its size.
