# Placing frames where commits are quick

## The problem
On separate machines the slowest tasks wrote a frame in pieces of 8 KiB, probably on the slowest owner. A file is born on its folder's shard, so one slow node of six slows a sixth of the frames, and sets the p99.

## The options
- **The client picks, by its own timings.** A worker writes a frame every few minutes, and would pay one slow frame for each node that it learns about. This was not built.
- **The planner takes the node's shards away.** It does so at eight times the usual latency. A lower bar would give up a sixth of the cluster, and move shards on noise. This was not built.
- **The folder's owner picks,** which is kept. Each node follows the time of its small commits (at first their lower quartile, and [now their mean](separate-machines.md#run-2)), and tells it in the journal's answers. If the owner of a new frame's shard takes half as long again as the median node, and 250 µs more, the frame goes to a usual one.

A file apart from its folder needs transactions to be made and renamed. So this applies only to a client's next 16 files after it has written past 4 MiB in one, and not in a folder where its files have been small.
A mount's first frame is therefore not placed, and neither are frames while the nodes have made only a few commits.

## The result
Three local clusters of six nodes took turns, with `--zone-round-trip 2ms --local-round-trip 200us`. A mount in each zone wrote 36 frames, scaled down to 100 writes of 8 KiB and a rename.

| 108 frames, ms | median | p90 | p99 | p99 against the even cluster's |
| --- | --- | --- | --- | --- |
| An even cluster | 373 | 423 | 462 | |
| `--far-nodes 1`, with files too short to count as frames | 382 | 843 | 920 | 1.99 |
| `--far-nodes 1` | 385 | 463 | 544 | 1.18 |

What is left is probably the far node as a replica in the writer's own zone, whose report then comes too late to help.
Spreading a busy owner's appends over several connections was not built, since one machine cannot show its gain.

## Details as of 0.6.0

A frame also avoids an owner at which writes queue.
