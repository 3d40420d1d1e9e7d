# Salvage

## The problem
The first salvage stopped the whole cluster, and took every shard back to the newest seal that one reading of the bucket showed.
It was tested only where it was expected to work. Tests written against it found:

- One flipped bit in a reply made a seal look absent. The shard started empty, and its owner swept its sound packs.
- A lost append made its whole chunk unreadable, with the 3 MiB that had been flushed before it.
- A rename from before a successful flush was undone. The participant's checkpoint had only the intent, and the coordinator had forgotten its decision.
- A second salvage gave out inode numbers again, because the first one's jump was only in the configuration.
- The time that it printed was that of the *newest* checkpoint. After 18 of 24 nodes vanished, 151 files from 20 s before that time were lost.
- With only the configuration deleted, `status` advised `format`, after which 0 of 40 frames could be read.

Three more were suspected from reading, and all three were real. One damaged seal ended the whole salvage with an error. fsck rewrote
a run that was cut short and called it mended, though its seal was gone. And a booting machine undid a stop: see [stopping](stops-and-drains.md).

## Who rebuilds a shard
Only the chosen design was built. The comparison is reasoning.

| Option | Verdict |
| --- | --- |
| Reset the stranded shards to their seals, while the others serve | Simple, but a shard that has lost two volumes usually has a third with every record |
| Let a takeover go on from one replica, if the operator allows | Lost positions may have been shown, so the log must jump, and a log has no gaps. It needs a second mode in recovery, the code that can least afford one, and it has no dry run |
| The command reads the volumes that are left, and writes a checkpoint that needs no log | Chosen. A shard with a checkpoint and no segments is what a clean stop leaves, so nodes learn nothing new but a fence. The dry run is the same code without the PUTs |

The price is that unflushed bytes pass through the operator's machine. The fence is a field in the configuration, and its epoch names the
salvage's objects. A repeat ignores the objects of an unfinished attempt. Otherwise it would find a clean checkpoint, and report no loss.

Replaying records on a seal is right only if the seal describes committed records, so an owner now waits for the commit before it writes one.

An owner can outlive every copy of a closed segment, as when a shard has just moved to other nodes. Its memory is then all that bridges the gap, and its
flush waits for ever. It now checkpoints without flushing, and takes no more changes, which would fill journals that other shards share.

## A bound that is true and close
A checkpoint's time is a true bound only if it describes no lost bytes, and for a quiet shard it is hours early. When all three volumes are gone,
only something that was written elsewhere can say that the shard was still quiet a moment ago.

| Option | Verdict |
| --- | --- |
| The oldest checkpoint's time | As early as the quietest shard |
| A time in each record and patch | Dates what is left, and says nothing of when the first missing record came |
| Each node stores its own shards' marks | 30 PUTs a second at 60 nodes, and objects to collect |
| Store marks only when they change | An idle cluster makes no PUT, but the first change after a quiet hour has a bound an hour early |
| The planner's node stores every shard's position every 2 s | Chosen. One object, and 43,200 PUTs a day, or $0.22 |

A mark says that all that was acknowledged before a time is at or before a position. That stays true whatever happens later, so writers need only merge.
The position is that of the last change to an inode, kept in the shard's summary so that it survives handoffs. The last record would not do: bookkeeping
after a checkpoint would look like a loss. It costs a create or an unlink one more small key in its record.

The first version wrote every 3 s. Of the first 360 seeds 8 were over the 5 s, by up to 4 s. Some of those were the judge's fault: it missed a lost rename
when the file was lost too. The others had a shard without an owner shortly before, for which nobody can give a mark. So the period is 2 s, and a new owner's mark is stored at once.
A disaster in the first second or so after an outage still gets a bound from before the outage. After a start, the simulator judges only the truth of those.

A checkpoint may hold the intent of an unfinished rename. The bound must come before that, where the ledger has dropped its marks, so seed 303921 got none.
Keeping a few more marks would be a guess at how long an intent lasts. The intent carries its own time instead, which is a mark for the position before it.

## Bytes that are described and lost
| Option | Verdict |
| --- | --- |
| EIO in the chunk, as before | Takes flushed bytes with it, so no bound could be true |
| EIO in the 16 KiB blocks that the write touched | The same, at the edges of the write |
| Undo the write, and give EIO in blocks that are left with nothing | Built first, in commit "salvage: rebuild only the stranded shards". One seed in 800 showed the flushed bytes beside such a block unreadable, since caches check whole chunks |
| Undo the write, and give EIO only in a chunk that is left with nothing | Chosen |

So a damaged file can now give older bytes or zeros without an error, which the first release promised never to do. A file changed after its shard's last
checkpoint always could. To make up for it, the inode is marked, and fsck names it until somebody writes or touches it.

Layers came later, and store no zeros. A chunk that ended in flushed zeros, as after a punched hole, so looked as if it ended in the lost write,
and the file was cut below its flushed size. All that the newest layer covers now counts as held, and so does [a hole that the file had before](bugs/O23-salvage-cuts-a-flushed-hole.md).

## A fence that was never stored
One test failed now and then with "it has recovered meanwhile". The first guess was that the owner had flushed just in time. It had not: the shard was
still stranded and unfenced, and nothing was lost. The fence's PUT had lost a race with the planner, read back, and found its own id among the recent writes.
That id was of epoch 13, from another writer that the test had seeded alike. A probe counted 57 such matches in 332 runs. Real ids are 64 random bits,
so a real cluster would hardly meet this. An id now counts only at its own epoch, and the test is as it was.

## Reading twice was not enough
At first damage was believed once the same wrong bytes had come twice. The simulator flips bits mostly near the end of a reply, and one seed in 600
flipped the same bit twice, so a sound block was given up for good. Real faults repeat too. It now takes four like replies.

A seal is also stored twice in its object, since a manifest is now at most about 1 KiB and a whole shard hangs on it. A sweep spares everything from before a salvage.
That leaks the few packs that were put after the last checkpoint, and keeps every object of a shard that had to start empty.

## A lost configuration
Putting the cluster's id in every key would keep two file systems apart, but the second would still hide the first, and old trees would need both layouts.
So `format` looks for a tree's keys instead, skipping from one possible prefix to the next, which costs one request in an empty place. Running nodes can put the object back.
Otherwise it is a salvage of every shard. The watermarks carry what the checkpoints cannot: the number of shards, the revoked credentials and the nodes' addresses.

## The simulator
`simulation/disaster` is apart from the other simulator, whose judge allows no loss. Its load makes each change visible by itself, so the judge knows the oldest lost one exactly.
With the reading of journals left out, 200 seeds at first still passed: a salvage that keeps less and says so breaks no bound. The judge now demands whatever a sound replica had.
Seed 11515 failed on a shard that had lost nothing, and was still waiting out its last owner's lease. The judge wanted its bound within 5 s of the disaster,
and it was 5.2 s before. For a shard that has lost nothing the judge now allows that wait too, but only within 5 s of a start or of a cut's end.
For one that has lost something it allows no more than before.
At first a disaster within 2 s of any outage was not judged for closeness, which was 180 of 1,002. One after a cut now counts from the cut's beginning, and 32 of 600 are left, all after a start.

Before a disaster the operator may stop the cluster or drain nodes and discard their disks, or restore a backup, whose objects are copied in any order. Machines reboot unasked throughout, and none may join.
A third of the cuts are of the planner, and the watermarks may be deleted with the configuration. The first 160 seeds of that found a salvage that shut out the mounts of a life without a checkpoint ([O27](bugs/O27-salvage-with-no-lineage.md)).
They also found that the simulator seeded a salvage as it did a node, so that both minted one id for two lives. Seeds 940,001 to 942,000 then passed.

### A takeover that is lost after the disaster
Seed 1,930,093 failed in 5 of 28 runs: a salvage had given up changes that a sound replica had. They came after the time that it gave, so no promise was broken. The first suspects were stamped sectors and early answers, and both were innocent.
A probe showed that the survivor had every record (through position 849), and knew of a commit only through its checkpoint (834), since it had restarted. Two victims had come back with empty disks, a takeover had been declared onto just those, and the simulator had then destroyed them again.
That takeover may have reused the later positions, so the salvage gave them up. This is the stated cost of [J26](bugs/J26-a-salvage-trusts-reused-positions.md), and 0.5.0 has the same rule. With the rule left out, 21 of 21 runs passed.

The judge was wrong. It chose what to demand from the configuration at the first loss, which cannot have that takeover. It now looks again before the salvage, if the survivors have restarted.
Of a shard that has lost such a takeover it demands all that the watermarks show to be committed, and of any other just what it did. Then 35 of 35 runs passed, and 8 of them met the case.
A test, which has gone with the excuse, showed that the new demand can fail. This seed does not: a salvage that was made to keep only the checkpoint there passed 84 runs, probably because the checkpoint is seldom older than the watermarks in it.

A second reader found the new check looser than the old, in a case that the guarantees allow. It excused everything where no watermark gave a time, and now excuses nothing there. It still also excuses a takeover that a surviving replica shows to have started, where a salvage could be certain.

That excuse is gone again. Replicas now [note how far the log is committed](bugs/W110-a-salvage-gives-up-what-a-replica-has.md), and the judge is as strict as it first was.

| Passed over at the time | Why |
| --- | --- |
| Demand nothing of such a shard but its bound | A salvage that keeps less and says so would pass |
| Spare the disks that have come back | It changes the faults, and a second loss is worth trying |
| Have replicas store how far the log is committed | It would keep those last two seconds, but changes the journal's format for a case that needs two losses and a restart. It was built later, with no new format |

## Details as of 0.6.0

- **A later removal of a file:** May be undone. The file is listed if it has lost bytes. If the salvage cannot search every shard's names in two minutes, it treats every removed file so, and lists it by its inode's number.
- **A later rename over a file:** May be kept though the new file's bytes are lost. That file is listed. `fsck --repair` gives the name back to the newest older file that is whole, which is not purged until its successor is in the bucket. A file that was renamed to a free name, or exchanged, has no such cover.
- **A file that a job has open for writing:** Further changes through that descriptor or its mappings fail with EIO, since earlier ones may be lost. So do `fsync` and `close`. Until the shard is served again, `fsync` waits, and so does `close` in a process that may have changed the file. If it is `O_RDWR`, other jobs' mappings of the file on that worker fail too, until it is closed. End the job, and run it again.
- **A file that has lost writes:** Any rename, exchange or link of it fails with EIO until it is written again. `truncate -s +0 FILE` accepts it as it is. If the writes left no trace, that holds for their writer at once, and for other workers once the writer has reached the shard.
- **A file that was open for writing in the last state that is kept:** It is refused in the same way, since later writes may be lost. That ends when its writer reaches the shard and has lost nothing. It stays for a whole file whose writer had died, or was a Go program that exited without closing its `FS`.
- **A file that a job has open for reading:** Reads through that descriptor fail with EIO if the salvage has undone a write to the file. A new `open` reads what is left. Until the older descriptors on its worker are closed, it cannot map or run that file or use `sendfile`, since they would share its pages.

Where an undone write had lengthened the file, it is cut back, unless nothing would be left. Elsewhere the file has its earlier bytes again, or
zeros if it had none. A 4 MiB chunk that is left with nothing at all gives EIO, unless it was a hole in the file before. So does each that has lost a write in an open file without a name, if the salvage could search every shard.

The time is by the nodes' clocks. It comes from **watermarks**: every 2 s one node stores how far each shard's log has come. So it is within 5 s of
the oldest lost change. It is earlier, by as much as the outage, if the bucket was down then or the shard had only just got an owner.

If the disks were lost just as a shard was being taken over, the new owner may have replaced the old one's last records. The salvage then gives up those that it does not know to be committed, which are usually the last seconds' at most. The time allows for that.

A salvage deletes nothing, and no object from before it is later taken for a stray. It reads an object again until it is sound, or has
come four times alike. Inode numbers are not used again.
It may be interrupted and repeated: the report is printed before any shard is back in service. Keep that report, since no later command gives its time again.

If none of a shard's checkpoints can be read, that shard is left as it is and the others are salvaged. Put its objects back
from a copy, or give up its files with `--start-empty SHARD`. The folders below them then go to `lost+found`. A shard that has neither objects nor watermarks needs that flag too, unless a search of all the others finds no name that leads into it. So does shard 0, which has the root. Only root may enter a new root, so give it its owner and mode again on a mount that does not squash root.

Never put an older version back. `revoke`, `evict` and `node drain` return only once the watermarks, or their spare, have a copy of their lists, so a new configuration has those too.
If the watermarks are gone as well, the salvage cannot see whether nodes run, so end them all and add `--all-nodes-ended`. Drained names are then lost, and the nodes need empty journal folders. The objects under `history/` then say
which credentials are revoked and which clients evicted, whether ACLs and the audit log are on, what the schedule of snapshots is, and which checkpoints were undone by a backup that an earlier release let you copy over the bucket.
