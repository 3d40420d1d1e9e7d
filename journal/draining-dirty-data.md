# Draining a node that is full of dirty data

## The problem

A handoff moves no payload, so it was meant to be independent of dirty data. `shoal bench drain` was written to check that.

## What grew

**The overlay.** It lists every unflushed write. The new owners' logs showed 40 KB in the pause for a shard with 15 MB
of frames, so 200 GB on 256 shards means 2 MB each. Above 512 KiB the old owner first tried a checkpoint, for up to
2 s, which a throttled bucket does not grant.

| option | outcome |
| --- | --- |
| Try a checkpoint first | Puts the bucket on the handoff's path, once for each wave of 128 shards. Reasoned, not measured |
| Skip it when much is dirty (commit 6c5fbd0) | Takes the bucket off the path, but the pause carries the whole overlay |
| Copy the overlay ahead, and send only the changes since | Kept. In its test the pause carries 21 KB in place of 127 KB, under eight writers |

A checkpoint between the copy and the pause may delete the runs that the copy stands on, so it voids the copy, and the
whole overlay goes as before. Copies are numbered, since a late duplicate request would restart the list of changes. A
node fetches four at a time, or they would queue in front of the paused shards.

**Not the size, but the order.** The planner replaced the leaver's replicas before it moved its shards, and both draw on
one allowance of handoffs. Shards now go first. With a crash in the middle, single runs vary by more than this saves.

## What did not

Memory. Heap profiles of a node during a drain of 3 GB showed 290 MB of packs under way, which is their limit, the
64 MiB cache, and little else. A node is at about 1.1 GB resident whenever it flushes at full speed.

## Takeover grew too

With 205 GB in the simulator, every shard was served only 16 s into the drain, and seven calls took over 10 s. We
suspected the replay, the seal, repair copies and the configuration's PUT. Timing each step of a takeover at 20 GB
cleared the first three: seal and replay took 1 to 3 s, which is the old lease. The rest, up to 16 s, came after the
replay. A new owner read its counts, its oldest patch and its unfinished transactions from the shard's runs. The crash
had just set every node flushing, a few 503s cut the reads' pace to one a second, and the shards took turns. More dirty
data meant a longer fill, and so more shards that had a run at all.

| option | outcome |
| --- | --- |
| Hold flushes back during a takeover | Needs a signal across nodes, and still costs a GET for each shard. Reasoned, not built |
| Keep runs warm on the replicas | Triples the traffic of checkpoints. Reasoned, not built |
| Put those few facts in the manifest, as a digest | Kept. At 20 GB every shard was served after 5.6 s in place of 39.9 s, one run each. It was then 5.3 s at 2, 40 and 205 GB |

The digest is in the manifest and not beside it in the log, because a handoff may carry a manifest that was never
committed. A checkpoint that finds a transaction unfinished writes no digest, and the next owner reads the runs as before.

That only moves the GET to the first call on the shard, which would queue behind the reads of flushes, sweeps and
warming. Those now have a lane of their own, and clients' reads never slow to under 10 a second. In its test, ten reads
behind a thousand listings took 90 s without the lane.

The same read explained the simulator's pauses of 200 to 630 ms, as far as we can tell. A run written after the new owner
had warmed up was fetched inside the pause. A test that writes runs all the time showed pauses of 145 to 220 ms in 7 runs
of 8 without the digest, and in none with it.

## Two zones are enough to leave

If the leaver's only zone-mate is down, the drain ends with closed segments in two zones. We keep that. Two zones is what
any write has while the third is down, and it survives the loss of one. Waiting would tie the end of a drain to a node
that may never return, and a machine that is being reclaimed does not wait.

## Pacing

At first 128 shards were handed off at once, and a drain's flushes were not paced. Three runs of each size on real processes gave:

| unflushed | its shards moved, s | median pause, ms | p99 pause, ms | largest node, GB |
| --- | --- | --- | --- | --- |
| 1.0 GB | 2.4, 2.4, 2.7 | 18, 5, 5 | 901, 167, 183 | 0.98, 0.96, 0.98 |
| 2.4 to 2.5 GB | 2.7, 2.6, 2.1 | 42, 15, 7 | 295, 156, 112 | 1.16, 1.00, 1.10 |
| 4.9 to 5.0 GB | 2.2, 2.4, 3.6 | 50, 50, 18 | 256, 336, 75 | 1.15, 1.16, 1.13 |

With three at a time the shards moved no later. On a machine at a load of 70 to 180, the p99 was then 4 to 21 ms in eleven runs of 1 GB, and
283 ms in a twelfth, whose logs were not kept. [Scaling](figures-of-earlier-releases.md#draining-a-node-full-of-unflushed-data) has the figures from an idle one.

## The spread in the simulator

Runs differ by more than sizes do. On commit `37a33c6`, at 2, 40 and 205 GB, the shards moved in 2.6, 2.9 and 2.6 s, all were served
after 5.3, 5.3 and 5.6 s, and the longest calls took 2.8 to 3.0 s. In seven earlier runs, of 2 and 20 GB and without the reading back, the
shards moved in up to 4.2 s, all were served in up to 6.4 s, and the longest call took 5.8 s. There the spread came from the bucket refusing
the configuration's PUT.

## Still open

- The configuration's PUT competes with flushes where one limit covers the whole bucket. Each refusal costs about 0.4 s,
  and a few in a row add 1 to 2 s to a takeover. At 205 GB, the planner gave up on 2 of the first 250 epochs and tried again.
- On real processes the p99 pause still grows with the data: 6 to 9 ms at 1 GB, 11 to 18 at 5 GB, and 13 to 71 at 15 GB, where the
  worst single pause was 344 ms. In the simulator, which charges nothing for CPU or bandwidth, it is 6 ms at every size. So we suspect
  the third copies and flushes that share the one disk, but have not shown it. The host's other tenants do not explain it: the cores
  waited for the host for 0.2% of the time that they ran in the run of 60 ms, and for 17% in the run of 13 ms.
- One call took 7.3 s, in that same run of 13 ms. Its logs were not kept.
- The third copy of 15 GB was done after 40 to 46 s when the leaver was already gone, and after 74 to 113 s with `--crashes 1`, when
  it stayed. Small files are written until the leaver is safe, so only the second had a load beside it. We have not looked further.

## Wrong guesses

- The first workload kept each crashed node dead until every shard was served. That can be never: a segment with one
  replica on a dead node and one on a node that has just restarted must wait for the dead one. It now waits 5 s at most.
- With the drain's throttle in force from the start, a fifth of 3 GB had reached the bucket before the drain began. The
  bucket now takes one PUT a second while the node fills.
- "Safe to terminate" came too early to have included a copy of 200 GB. The node that was to take the copies had just
  crashed, which left two zones to ask for, and both had everything. The third copy follows when that node is back.

## An overlay without a bucket
Only a checkpoint shrinks the overlay. Without the bucket it grew until the journal was full, and past 64 MiB it no longer
fitted in a message, so the handoff failed and became a takeover. Sending it in pages would have cured only that, and left
a node's memory, and a takeover's replay, as large as the journals. So changes now wait at 32 MiB for a shard, or 1 GiB for a
node. The price is that one very busy directory stops before the journals fill. A participant whose overlay is full gives way
after a second, because waiting would hold back the other participants' readers. The choice is reasoned, not measured.

Its test hung for another reason. The owner that had lost the bucket was also the senior node. The operator's drain went
to it, timed out, and was written straight to the bucket, which only that same node reads. A request now goes to a second node first.
