# Spot nodes

## The problem
Night nodes are spot machines, and a cloud takes those back together, in every zone. When nine of twelve vanished, all jobs stopped, and a quarter of the recent frames were lost, though all six day nodes lived. Placement knew only zones.

## Two forms
| form | verdict |
| --- | --- |
| **Spot nodes only cache** | Built. Losing them needs no takeover, and no new rule of the journal. |
| They own shards whose copies are all on steady nodes | Not built. It would take metadata off the steady nodes, but not the journals' bytes, and every reclaim would be a takeover of nine tenths of the shards. |

Whether the first is enough was worked out from costs measured on release 0.3.0, and not run at that size. 300,000 operations a second at 51 µs take 15 cores. Writes of 1 GB/s take 13 with their flushes, if they are of 64 KB, and 35 if they are of 8 KB.
That is 5 to 8 cores on each of six steady nodes, or half as much again with a zone down. Their journals take 500 MB/s each in either form. So nodes of 16 cores should carry the target's changes.

## Keeping them out of every judgment
A flag that placement passes over was not enough, since 54 of 60 nodes outvote the rest wherever nodes are counted or compared.

- Silent spot nodes would look like the far side of a cut, and living ones like a zone that can take writes.
- A working journal is an outlier among 54 idle ones.
- Nine in ten of a steady node's probes would fail at a reclaim.

So the planner keeps them in a list of their own. It judges the steady nodes among themselves, and then the spot nodes against all. A spot node never watches or plans, is not probed, and is no client's source of routes.

## What it gave
With nine of twelve spot nodes gone with their disks, all 200 frames were read back, and the longest call took 0.1 s.

Render night grew from 6 nodes to 60 on one machine of 32 cores, with frames of 10 to 25 MB, and all 54 spot nodes then fell silent. Nothing was lost, no call failed, and the longest took 2.27 s.
That machine finished only 4.9 of the 8 tasks that were due each second, so the run says nothing of tasks' waits. Two more such runs were cut off by a time limit before their reports.
On four cores, at one task a second with frames of 1 to 2 MB, the same gates held, and the longest call took 2.48 s.

## Details as of 0.6.0

A node with `--spot` caches, and is given no shard and no copy of a journal. It never plans, and does not count as a zone for a drain or a write.
It is refused on a journal folder that the cluster still needs. In a cluster with no nodes it waits for a steady one.

`status` marks it with `spot`. One that does not answer is no problem there and raises no alert, and is forgotten after a minute. If a link between a spot node and a steady one fails, it is the spot node that is taken out of service.
