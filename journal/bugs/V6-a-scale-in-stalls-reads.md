# V6: a scale-in stalled reads of fresh frames

Found on real processes by a tester, a model.

## How it showed

Twelve nodes with links of 200 Mbit/s held 1.8 GB of unflushed frames, which 32 compositors read. Six nodes got SIGTERM. Reads waited for 11 to 25 s, and the drain outlasted its notice of 30 s.

## Cause

The drain's flushes filled the links of the nodes that stayed, and whatever was slow was then sent again. A journal's fetch was hedged after 100 ms and given up after 5 s,
a read was given up after 3 s, and a third of the packs were stored twice.

## Fix

A transfer whose bytes are arriving is neither hedged nor given up. A drain that is due runs few flushes at once. Leavers flush over their own links once they are a third of the cluster.
[Calls on full links](../calls-on-full-links.md) has each step, and the figures.

## Cost

A reply that trickles is waited for, though another node might be quicker. The planner relieves a node whose link is really slow. A silent owner holds a read of a fresh frame for 1 s in place of 0.2 s.
When from a third to two thirds of the nodes leave, their shards move up to 20 s later, and a busy shard is flushed once more. These were reasoned, and not measured on fast links.

## Tests

`journal.TestAFetchWhoseBytesArriveIsNeitherHedgedNorRepeated`, `cache.TestAReadWhoseBytesArriveIsNotRepeated`, `tier.TestPacksThatAreAllSlowAreNotAllSentTwice` and `shard.TestADrainThatIsDueLeavesCallsAShareOfTheLink`.
