# V8: one busy file took sound nodes out of service

Found on real processes by a tester, a model.

## How it showed

Twelve nodes had equal disks of 30 MiB/s, and 32 jobs wrote one file. After about 15 s one of its replicas was out of service, and `shoal status` said to replace its disk.

## Cause

A probe waits in the queue that the node's own traffic makes, which admission keeps at 150 ms. The typical node was idle. A busy node was allowed 25 ms for each 16 MiB/s,
which is a guess at how fast disks are. Its work also left out what it sent to replicas and to the bucket.

## Fix

Each node reports the bytes that pass its journal and its link. One that carries a third more than the typical node, and over 1 MiB/s, is compared only with those that carry about as much.
If there is none, it is blamed only once its probes nearly time out. Nor is it a witness against another's link.

Timing the disk without its queue was the other option. It was not built, since a link's queue is outside the process.

## Cost

A node that is slow, and is also by far the busiest, stays in service unless its probes take 750 ms. A journal has two replicas with the same traffic, so that mostly concerns links.
Each frame of 16 KiB or more costs an atomic addition at either end. This was reasoned, and not measured.

## Test

`planner.TestANodeIsNotBlamedForTheQueuesOfItsOwnTraffic`.
