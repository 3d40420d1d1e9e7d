# The configuration: storing it, spreading it, and stopping cleanly

All figures come from tests under virtual time, with a bucket in memory that takes 50 to 200 ms for each request and
a network that takes 50 to 250 µs. They count steps and waits, not processor time. None is from real S3.

## Knowing whether a write landed

The configuration is one object, replaced by conditional PUT. No failure of a PUT tells its outcome: a 412 may be
caused by our own earlier attempt, a 409 by a rival that then failed, and a PUT that timed out may land later.

| option | verdict |
| --- | --- |
| Take 412 as a lost race | Wrong after a lost reply. |
| Read back, and compare the bytes | Wrong once a successor has overwritten ours. |
| Numbered keys with `If-None-Match` | Deleting old keys lets a stalled writer recreate one. |
| **A random id in each write; the object keeps the last 32; read back after any failure** | Chosen. |

If the read shows the old epoch, the same bytes are sent again, so a late copy is harmless. Four writers raced through
a store that loses requests and replies, lands writes late and corrupts bodies: in ten seeds every verdict agreed with
the final object. With the condition left out, the same test finds lost commits.

A writer that falls 32 epochs behind is told that the outcome is unknown. Every change is harmless to
repeat, so it repeats it. `format` probes the store with eight simultaneous PUTs under each header, because some
stores check the condition and then write, and a probe with one writer passes those.

## Size

Each segment repeats a handful of 64-bit ids. Interning them would have needed a second set of types. Gzip does the
same job in one call, and brings a checksum: with 1,024 shards on 60 nodes the object is 8 to 9 KB. That figure has one
segment a shard; each closed segment adds about as much again.

## Spreading an epoch

The writer sends each node the shards that changed. A node that misses one fetches it from whichever peer next shows
a later epoch. The delta carries the ETag, so a node that takes over planning can write without reading first.

The first idea was for each node to compare the epochs that it had seen. That is wrong for a node that skipped some:
a shard that changed and changed back looks untouched, though a peer may hold the value between. So the object itself
records the epoch that last changed each shard, and a delta is a pure function of one configuration.

Nodes read the bucket only for what was written past them, such as `node lost`: once a second while some node is
down or they are cut off, and otherwise every 30 s, by the planning node alone.

## Joining

Sixty joiners that each retry a conditional PUT need sixty rounds, about 15 s by arithmetic. Instead a joiner asks the
senior node that answers, which puts all waiting requests into one epoch, and writes by itself only if nobody answers.
Sixty nodes started at the same instant on an empty cluster joined in 0.63 s, with 51 PUTs, nearly all in the first race.

A node is its volume; its name is a label.
- An empty disk under an old name takes the name. The old volume stays, down, as `NAME@VOLUME`, while a segment needs it.
- A process that answers is never pushed aside. One that does not is fenced by the new boot id, and exits when it wakes.
- A join states the epoch in which it checked that, so a late join from a dead process cannot displace its successor.

## A clean stop

The obvious design has the command call each node in turn: quiesce, stop, then write the checkpoints. It has two
faults, found by reasoning. A command that is killed half-way leaves the cluster refusing writes. And if it gives up
and resumes the nodes, its last PUT may still land, and replace logs that have since grown.

So a stop is a sequence of epochs (settling, quiescing, flushing, stopped), driven by whichever node plans. A failure
sends it back to settling. Nodes resume only on seeing that later epoch, which also makes the late PUT fail. This costs
three more PUTs. A stop outlives the death of its planner during the flush.

The first join after a stop restores the file system, and mints a cache id. That needs no consent, because the bucket
then holds exactly what was acknowledged. Without a clean stop the segments stay in the configuration, so nodes with
empty disks wait for the old volumes, and never serve an older state.

## Counters that never fall

At first each node's entry held its last reading, and removing the node added that to a total. The total fell in a test
when the planning node died, since the node that answered the next status had never heard its counters. The same design
would lose counts whenever `node lost` or a quick restart removed a boot. Now each boot has a tally that outlives it by
64 departures and only rises, and a status merges what every node has heard. What no survivor has heard is still lost:
after a power cut of all nodes, the total falls back to that of the last epoch.

## Bounds
A configuration with a manifest over 1 MiB, or over 64 MiB in all, was stored and then could not be read, which locked everyone
out. Listing the reader's limits again in the writer would drift, so the writer decodes what it is about to store. It also
keeps to 48 MiB, so that the whole can be sent in one frame. The reader takes far more, which opens what the first release left.

Going through the other bounds at 20,000 clients, 300 nodes and 5 billion files found three more. The 65,536th revoked credential
was stored, but no routing table could carry it. The list of lost volumes grew until it could not be read. And a shard's audit was
one reply, which about a million folders would overflow, so it now comes in pages. The fullest table of leases stays under half a frame.

## Details as of 0.6.0

A clean stop adds at most about 1 KiB for each shard to the configuration. It remembers the last 16,384 lost volumes, and any older one that a shard still names.
