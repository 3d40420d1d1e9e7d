# V10: a scale-in outlasted its notice, and lost frames

Suspected by a tester, a model, and reproduced on real processes by a developer, a model.

## How it showed

In the cluster of [V6](V6-a-scale-in-stalls-reads.md), eight of twelve nodes got SIGTERM, and vanished with their disks 30 s later. None had drained, and 31 shards needed a salvage.
Each leaver had 150 MB to store, which is 6 s of its link. With six leavers the drain was late in each of three runs, but no shard was stranded.

## Cause

Leavers flushed ahead of their handoffs only if they were over two thirds of the cluster. So four nodes had to fetch and store everything, with V6's repeats on top.
A leaver that did flush ahead gave up after 5 s, however near it was to the end.

## Fix

Leavers flush ahead once they are a third of the cluster, and go on for as long as they are on course to end in time. The same drain then took 22 s.

A notice still cannot make a drain faster than its links and the bucket.

## Cost

It is that of V6.

## Test

`shard.TestHalfOfAClusterStoresItsFramesOverItsOwnLinks`.
