# Feeding the caches in a drain

## The problem

A tester, a model, cut the bucket off just after a scale-in. Of 60 fresh frames, 37 and 43 waited for it, though the caches had room.
A drain's flush sent them nothing. That was on purpose: the copies take as much of a link as the PUTs, and [flushes and pushes had filled the links of the nodes that stay](resizing.md), and [stalled calls](calls-on-full-links.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Feed as any flush does. | A node is congested only if calls are late. So on an idle, full link a drain with a deadline would share that link with its copies. |
| Feed only while the drain keeps to its pace. | Any large backlog outruns the pace, so most drains by signal would feed nothing, even on fast links. |
| Have a leaver wait until its copies are sent. | Nine leavers for each node that stays could add over a minute. |
| **Queue the copies, and send them when the drain's packs leave room.** | Chosen. It needs no estimate of a link. |

While a drain has a deadline, a copy for another node waits as long as a large pack is under way or calls are late. A congested node queues none, as before. A leaver's copies also keep to the receiver's pace.

## What it gave

Six nodes with 40 unflushed frames of 4 MiB shrank to three. After 2 s the bucket was killed, and a mount had 3 s to read the frames. Everything ran on four cores, with disks in memory and the machine's load between 20 and 110. Old and new took turns.

| The drain | Frames read, before | After | Its seconds, before | After |
| --- | --- | --- | --- | --- |
| By command | 5, 9, 0 | 31, 36, 36 | 3.0, 2.2, 2.8 | 3.8, 4.3, 2.9 |
| By signal | 5, 7, 2 | 38, 37, 33 | 6.2, 4.5, 6.1 | 6.2, 5.6, 5.3 |
| By signal, on links of 25 MiB/s | | | 5.5, 6.8, 6.6 | 7.3, 6.7, 5.9 |

The slow links could not carry the frames in 3 s, so their reads say nothing. Drains with a deadline differ by less than their noise. One without took about a second longer, probably for the copies' work on shared cores.

## What is left

Copies are a best effort. A node queues at most 256 MiB, and a leaver exits with whatever it has not sent, which probably explains the missing frames. A larger backlog will miss more.
No run had zoned delays, gigabytes unflushed, or calls on full links during the drain.

The tests are `shard.TestFramesThatADrainHasFlushedAreReadWithoutTheBucket` and `shard.TestADrainThatIsDueSendsItsPacksBeforeItsCopiesForTheCaches`.
