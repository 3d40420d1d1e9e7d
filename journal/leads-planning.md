# Leads in planning, the journal and the simulator

| Lead | Verdict |
| --- | --- |
| X2: the limits on time need a bucket, room, spare processors, and faults within one zone | No design does without them: a commit needs two zones, and a new owner needs the bucket to be named and to read its checkpoint. Spare bandwidth is needed too, more than it should be: [J17](bugs/J17-crash-on-saturated-links.md) |
| X3: a zone dies before a restarted node has joined | Known, and no fix is possible: [J5](bugs/J5-zone-dies-as-a-node-restarts.md) |
| X4: seeds 601351 and 602986, and reads of 12 to 18 s with a zone cut from the bucket | Fixed: [B7](bugs/B7-large-packets-stall-ten-seconds.md) and [B5](bugs/B5-nodes-without-the-bucket-hold-calls-up.md). Reads of layered chunks still took 13 s until [B19](bugs/B19-cold-layers-wait-for-each-holder.md). The reads were seen on separate machines, and have not been repeated there |
| X4: one write of 10.24 s in hard-cases, at a load of 240 | Not explained: that run kept no history. Its full journals, laggards and crashes are the setting of [J11](bugs/J11-crash-behind-a-laggard.md), but that is a guess. The scenario fails if it recurs |
| X6: old copies of two zones' disks | Noticed now, but for the last seconds, which cannot be: [J14](bugs/J14-two-old-disks.md). Any checksum misses some change |
| X7: leases assume that the clock counts through a pause | No fix is possible while reads are served without a message: a machine that is frozen with its clock cannot know. Acknowledged writes do not depend on it |
| X25: a slow route to the bucket, and a lossy link | Fixed, as [E8](bugs/E8-mild-faults-go-unnamed.md). The cap of a third no longer holds for nodes that hang or carry no data: [B4](bugs/B4-node-that-carries-no-data.md) |
| A crash on saturated links stalls writes for 38 s | Shortened, but still open: [J17](bugs/J17-crash-on-saturated-links.md) |
| Heartbeats could starve a link | Ruled out. Among 58 real nodes with 1,024 shards one sent 2.8 MB/s, a light load included. It sends at most 68 kB/s for each peer, and a third of that for one that shares no log with it. By arithmetic that is 7 to 20 MB/s among 300 nodes, or under 2% of 10 Gbit/s. The sum over all nodes does cost money between zones: [B4](bugs/B4-node-that-carries-no-data.md) |
| A failing handoff lasts over 2.5 s | Fixed: [E5](bugs/E5-nobody-plans.md) |
| Stalls of 1 to 1.5 s at 60 machines, and a p99 pause of 60 to 71 ms | Not explained, and within every promise. On one machine the longest of 3,529 calls at a steady 58 nodes took 0.5 s |
| Seed 741268's cause is only probable | Still so. That stall, of a flush behind a compaction, has a test of its own |
| An owner's thread stops between the check and the revocation | Not modelled. It needs one thread to stop for seconds while the process's others run and renew its lease, which a pause of the process does not do |
| A takeover replays up to 20,000 large records | Fixed: [J20](bugs/J20-large-records-make-a-long-replay.md) |
| Damage to a volume's stamp of its life makes the node refuse its own journal | True, and it must. It now says why: [J21](bugs/J21-damaged-stamp-blames-the-bucket.md) |
| A takeover's back-off can reach 512 s | True, and fixed: [E19](bugs/E19-a-takeover-backs-off-past-the-faults-end.md) |
| One nearly full journal disk paces all writers | True for the shards with a copy there, and meant: promise 4 slows writers before a replica is full, and a replica that is left out would be full just when it is needed ([J24](bugs/J24-a-slow-disk-fills-with-nothing.md)). In the simulator a load of 20 MiB/s kept its rate with 200 MiB of disk, got 17 with 60 MiB, and 6 with 24 MiB. No write waited much over 1 s. The node's log names the disk, but `shoal status` does only while the journal is over 80% full |
| A live journal folder is deleted | Fixed: [J15](bugs/J15-writes-into-deleted-files.md) |
| A node that is cut off and silent in turn | Fixed: [E7](bugs/E7-a-flapping-node-makes-epochs.md) |
| With old disks in all three zones, putting the newest back stranded the shards that had carried on | Right, by reading. Those shards had begun new segments on the old disks, so for them the newest disks are the old ones. Nothing shows whether they took writes meanwhile, so they wait for a salvage |
| A rolling restart once took over 150 s | Not reproduced, and that run kept no log. A restart waits for nodes in two other zones to be in service, and a busy cluster could keep [a sound node out for good](bugs/E9-a-sound-node-is-kept-out-after-a-cut.md). That is a guess |
| Heaps may not level off | In 150 simulated minutes of making and removing files, with a resize every five, three nodes and their clients grew from 17.3 to 19.4 MB, and from 214 to 217 goroutines. From the 60th minute to the 120th, 85% of the growth was the record of who holds which lease. It keeps ended leases until a node has 4 million, or about 380 MB, so a busy node's heap rises for hours before it levels off. The goroutines were not traced, and no real mount took part |
| A rename starves at a participant whose overlay stays full, and `status` asks a node that loses large packets | Ruled out: a test of each passed, since [J1](bugs/J1-records-jam-the-journal.md) and [B4](bugs/B4-node-that-carries-no-data.md) |

## New seeds
About 3,900 seeds, on three builds, failed 11 times, and none lost data or gave a wrong answer. Three failures were [J16](bugs/J16-damaged-header-leaves-no-way-out.md), two [J18](bugs/J18-posted-replies-jam-a-link.md) and one [J19](bugs/J19-cold-and-paced-write-never-ends.md).
Seed 1200120, a write of 10.8 s with a small cache and journal, is probably that too: it passed 15 times after the fix, but its cause was not traced. In 30 later runs its longest wait was 7.3 s, as a zone's journal disks failed their reads and one node exited. Seed 1193 never passed 3 s in 30 runs, and in 40 more none of its large writes spent 1.5 s on loads and room together. Ten more runs of each, after [J24](bugs/J24-a-slow-disk-fills-with-nothing.md), waited 3.1 s at most. So both stalls remain unexplained.
Four were the simulator's own. Once two overlapping stops wiped a disk under a starting node. Three times its operator did not declare the wiped volume of a draining node lost, though `shoal status` asked for that. After those fixes 4,490 more seeds passed.
So did 1,050 from 2,000,001 on commit `8733d7a`, and 580 from 2,200,001 on `3d9fbc1`. Of the disasters, 2,100,001 to 2,101,000 on the first found [J25](bugs/J25-a-salvages-time-is-far-too-early.md), and 270 from 2,300,001 passed on the second.

Of 380 seeds on commit `db1b519`, 2400181 failed once: a write-back got EIO while its write lease had 2.3 s left by the holder's clock. Nine repeats passed, on two commits.
The judge took every EIO for a closed lease. This one came 6.2 s after a moment in a spell of false 404s at which the trace has that client told of a missing run. A change that gets that answer, and the same for its withdrawal, waits 6.2 s until it can no longer land, and then gives EIO.
Any call may fail so in such a spell, and the judge now allows it for a write-back that began before the end of one. The cause is from the trace and the code, and was not staged.
That also let through a lease that was closed early in a spell, or a lock that was broken early: owners that were patched to do either passed 4 seeds of 4. So the judge now waits to hear whether the lease is closed, and asks whether the lock's file is fenced. Those owners then failed 3 and 4 of the seeds.

On commit `3997d76`, 3,000 seeds from 3,000,001 found [T21](bugs/T21-a-full-overlay-waits-for-a-flush.md) and [B22](bugs/B22-status-stays-unhealthy-after-an-outage.md). Of the disasters, 190 from 2,500,001 passed on `db1b519`, and 1,000 from 3,100,001 on `3997d76`.

## The soak of an hour
The first run ended after 35 minutes, on [E14](bugs/E14-a-relieved-zone-gets-no-repair-copy.md). The same seed then ran its hour on commit `e42a741`, beside other load: 32 million calls of render night and 565,576 recorded ones, all right. It failed the rule on growth for `n0`.

| Median in each sixth | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| time out of service, % | 20 | 58 | 64 | 40 | 39 | 43 |
| goroutines | 839 | 552 | 354 | 913 | 1,019 | 974 |
| resident MiB | 255 | 237 | 220 | 300 | 321 | 331 |
| live heap, MiB | 110 | 112 | 113 | 118 | 123 | 127 |

Zone `a` is never killed, so its nodes' strikes are never wiped, and they are often kept out. The second and third sixths set the limit, and there the median is that of a node with no shards. The early profile shows no shard's goroutines among its largest groups, and the late one has 147 of each shard's loop.
That explains the goroutines. It does not wholly explain the memory, which is also 27% over the first sixth's. The live heap kept within its limit, and rose as it did on an [earlier release](earlier-results.md#one-hour). The other node and the mounts passed.

So the rule was wrong, and not only strict: a node that is idle late would also hide a leak. Our first repair dropped each sample of a node that served no shard. The same seed ran its hour again on commit `3997d76` with that rule, at a load of 50 to 130. All 33 million calls were right, and no figure passed its limit. It still failed: `n3` was kept out for nearly all of the fourth sixth, which left 3 samples where 5 are needed. That sixth is not compared with anything, and the count is there to notice a process that has stopped answering. The rule now counts every sample for that, takes its medians from those at work, and needs 10 of these on each side. An independent reader, a model, showed that this would miss a node that leaks while it is idle, so the late median is the higher of those with and without idle samples.

Profiles that were taken every ten minutes of that run rule out the leak.

| Minute | 20 | 30 | 40 | 50 | 58 |
| --- | --- | --- | --- | --- | --- |
| goroutines of `n3`, which had no shard at any of these times | 323 | 374 | 310 | 317 | 289 |
| its metadata blocks from `blockBuilder.finish`, MB | 3.0 | 5.1 | 5.1 | 8.1 | 10.1 |
| those of `n0` | 4.5 | 5.6 | 7.6 | 9.6 | 12.7 |

The heap's slow rise, on this release and the earlier one, is the cache of metadata blocks. It is bounded, but the soak does not make it small as it does the cache of data, so it is still filling after an hour. The other large differences between the profiles are buffers of the data cache, and go both ways.

Under the final rule the same seed passed its hour on commit `4f45fb6`. In its last third `n0` had 1,196 goroutines against a limit of 1,460, and 363 MiB resident against 399. A run between those two was ended after 15 minutes, to take in the reader's correction.

## Six to sixty and back, on one machine
Sixty node processes shared five busy cores, under 32 writers, their readers on a second mount, and 4 readers of textures. During the growth an old owner was paused for 20 s, and two joiners reached no other node. One node crashed in the drain.
No call failed or gave a wrong answer, a new mount read back every kept file, and `fsck` passed. The longest call took 3.9 s while growing, and 1.3 s while shrinking.
The same run on commit `010726b`, on 20 shared cores, passed too, with 3.0 s and 2.8 s.

[The leads on stalls and failover](leads-stalls.md) have a page of their own.
