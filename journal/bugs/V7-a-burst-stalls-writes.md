# V7: a burst through a resize stalled writes, and took sound nodes out

Found on real processes by a tester, a model.

## How it showed

32 jobs wrote frames into one folder as fast as links of 100 Mbit/s allowed, while the cluster went from 6 nodes to 18 and back. Writes waited for 12 to 22 s, and sound nodes were taken out of service.

## Cause

The verdicts were those of [V8](V8-a-busy-file-takes-nodes-out.md). The waits were nearly all in one node's queue for admission.
Writers stay longest where they are served slowest, and new frames were placed without regard to that, so most jobs gathered at one node. There, a mount with many jobs was passed by every other.

## Fix

A new file avoids a node at which writes queue. On a full link no write is passed for over 2 s. Flushes rise smoothly as the journals fill.
[Calls on full links](../calls-on-full-links.md) has each step, and the figures.

## Cost

While writes queue for over 0.5 s, more frames are born away from their folders, and each of those takes a transaction to create and to rename. On a full link, a quiet mount now waits behind a busy one's writes that are over 2 s old.
Each answer of a replica has one more field. Nothing else changes while links have room. These were reasoned, and not measured.

## Tests

`shard.TestNewFramesAvoidANodeAtWhichWritesQueue`, `TestNewFramesAvoidAQueueThoughOtherShardsVoteLate` and `journal.TestOnAFullLinkNoWriteIsPassedForLong`.
