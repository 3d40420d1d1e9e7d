# F202: a living writer on a thin link lost returned writes

**Fixed.** Found and traced by testers, models, on real processes.

**How it showed.** With `--save-on-close` and no fault, jobs got EIO and short files: at 2 Mbit/s beside an `ls -l`, on a link that fell from 200 to 0.5 Mbit/s, in a handoff at 1 MiB/s, and with 2,500 open files at 300 ms. A stop at 10 Mbit/s lost 32 of 56 MiB.

**Causes.**

1. A recalled lease was renewed only while large writes were answered. On a full link none is answered until the whole queue has crossed, since each frame's deadline is stamped as it is queued.
2. A run that waited for one of its shard's 32 slots saw no progress in the small answers to others.
3. A stop waited 20 s in all, and the keeper 30 s.
4. A caller closed its connection if 256 KiB were not accepted in 10 s. Linux wakes a writer only once a third of the socket's buffer is free, which takes longer after a fast link has slowed down. This one was found by reading.

**Fix.** A mount keeps its lease for as long as any node is taking its bytes.

- A node that is receiving a frame which was queued over a second ago says so with a numbered pong, after each 16 KiB and at most twice a second. That counts as progress, and so does any answered write-back on the lease's shard. A node of 0.6.0 sends no such pong, so this half needs upgraded nodes.
- A stop's 20 s count from the last progress, and the serving process tells its keeper of that. A keeper of 0.6.0 still ends a stop after 30 s, until the tree is mounted again.
- A caller gives a connection up only if it has accepted nothing for 10 s.
- [F203](F203-unsaved-writes-hold-up-the-farm.md) keeps the amount small.

**The second round.** A tester, a model, still lost writes behind a queue of 256 KiB on a link that fell to 0.5 Mbit/s, in 6 runs of 6, and beside the workstation's own reads on a thin downlink.
The first fix had changed only the holder. Its renewals and pleas did not get through in time, their connections were given up after 3 s, and its answers queued behind replies to reads.

- The owner now goes by what it sees. It breaks no lease with unsaved writes until 10 s after its node has last received a run of late frames from the holder.
- While it has such writes and its link is full, a client keeps a silent connection for 30 s more.
- Those writes have a connection of their own to each node, which is dialled beside the request for the lease. Only they count as a stop's progress, so other jobs cannot keep a stop from ending.

Each of the two cases then lost nothing in two runs.

**Cost.** After a sudden fall of the link's speed, others wait for what was promised before: 45 s in the case above, which was as long as the fall lasted. No design bounds both that wait and the loss. A worker that loses only its large packets still lapses.

**Tests.** `TestAWriterOnAThinLinkKeepsItsRecalledLease`, `TestAWriterBehindADeepQueueKeepsItsRecalledLease`, `TestAStopsPatienceCountsFromTheLastProgress`, `TestAStopMayLastForAsLongAsItSaves` and `TestOnlyACallerWaitsForAPeerThatTakesBytesSlowly`.
