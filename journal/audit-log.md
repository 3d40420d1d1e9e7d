# The audit log

## The problem

A tester, a model, could not find out from 0.3.0 who had removed a shot, or even that a vendor had connected.

## Not losing an event

A node that kept events in memory would lose the last ones in a crash, and a crash just after a removal is when they are wanted. So the event is a row in the change's own record. It rides the journal, checkpoints and handoffs like any other row,
and adds no commit. A transaction's event is in its coordinator's decision, so there is exactly one.

An object for each shard and flush would be over 700,000 objects a day. Each node therefore gathers its shards' events into one object every 30 s, and then has the shards drop them. A crash in between repeats events, and the search drops the repeats by their records' positions.

## Paths

An owner knows a change's folder only by its number. There were three places to find its path, and only the last was built.

| When | Why not, or why |
| --- | --- |
| In the change | It takes a call to another shard for each level, in every removal. A client could send the path, but a log must not take that on trust. |
| When the event is stored | After `rm -r` the folders are gone by then, which is the case that matters most. |
| In the search | The log itself has each later rename and removal of a folder, and the tree has the rest. It costs the cluster nothing. The price is that the stored events alone have no whole paths. |

## Which commands

A list of the methods that change something would miss the next one that is added. So every method for operators is logged, except a list of those that only look.

## Measurements

After `shoal rm` of 105,964 inodes, a search for one folder's 304 events took 3.3 s, in one run on three cores. [Render night](projects.md#render-night) showed no cost of the log.

## A node that could not close

Seed 21 of the simulator never ended in 7 of 31 runs. A closing node waited for its shipment of events, which waited for an update of a shard past that update's timeout. The shards close only later.
A shipment now stops waiting when its context ends, and the events of a late shard stay there for the next one.

## Details as of 0.6.0

A change of rights to a file with several names shows one that it had then or got later. A crash loses about a second of a node's commands.

A search that finds nothing says from when it looked, and whether the log was off for part of that time. If a shard gives no answer in 15 s, it goes on without whole paths, and says so.

A search reads all that was stored from `--since` until now, up to three times, and again if something in its paths moves meanwhile. It refuses to print more than a million events.
