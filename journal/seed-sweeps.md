# Sweeps of new seeds before 0.4.0

Release 0.4.0 is eeab5a3f. The later commits that this page names are in the history only as one, e2f03edb.

## Three failures on record

| Seed | What showed | What was wrong |
| --- | --- | --- |
| 201103 | A spot node never started again, since its volume had been declared lost. | The simulator. A spot machine vanished, and a new one joined under its name. A later fault then gave the new machine an old copy of the vanished one's disk. Every other wipe forgets such copies, and this one now does too. |
| 10665 | The calls on snapshots outlast two minutes in about one run of four. | Nothing hangs, but a flush and a listing make their requests in turn. It is open, as [T23](bugs/T23-a-backup-waits-for-requests-in-turn.md). |
| 585 | It hung once, on a much earlier commit. | That is still unknown. It passed 20 runs of 20, after 12 of 12 earlier. |

Seed 201103 failed under the first schedule that `replay.sh` tried, and passes under it now. The node's refusal was right: a volume that was declared lost must never vote again, and the message says what to do.

Three batches also met `sweep.sh`'s limit of five real minutes, at idle priority on a machine with a load of over 100. All thirty seeds passed when they were given the time.

## The sweeps

The aim was 5,000 new seeds without a failure on one commit, and it was missed. No seed lost data, or gave a wrong answer about a file.

| Commit | First seed | Seeds run | Failed |
| --- | --- | --- | --- |
| eeab5a3f | 300,000 | 820, without the three late batches | 0 |
| d723e9e1 | 301,000 | 4,240 | 5 |
| 2215d3f4 | 330,000 | 530 | 0 |
| daf352d2 | 310,000 | 2,810 | 3 |

Disasters also ran, 50 of each of the four kinds. All 200 passed on d723e9e1, and 200 others on daf352d2.

| Seed | What showed | What was wrong |
| --- | --- | --- |
| 303560 | A search of the audit log missed a removal. | The system. [O115](bugs/O115-a-search-misses-a-moving-shards-events.md) is fixed. |
| 303184 | A node found damage on a sound disk. | The simulator, which is fixed. It counted a read by a process whose machine it had just crashed. |
| 303947 | Changes to one shard waited for 20 s, after a power cut during a drain of most nodes. | The system. The shard was suspended until its handoff, and the handoff waited for a flush that the suspended shard could not record. The seed failed in 9 of 15 runs, and in none of 15 if `flushAhead` passes over a suspended shard. That is [the fix](bugs/J27-an-exodus-holds-up-a-suspended-shard.md), which came after daf352d2. |
| 302425 | A call took 10.1 s through SlowDowns. | Checkpoints of tiny runs are slow, which is [T23](bugs/T23-a-backup-waits-for-requests-in-turn.md). |
| 311340, 311440, 311916 | Changes took 11 to 18 s, and up to 51 s in a repeat. | It looks like T23, but that is not proven. Each has one shard, runs of 4 KiB and room for at most 12 patches. Sampled changes waited for room or for cold metadata. In each, the first stall came while the spot nodes had vanished, and we do not know whether that matters. |
| 304302 | One shard got no new owner during an outage of the bucket. | It was not traced. The outage directly followed 14 s of SlowDowns, and the owner crashed 3.6 s into it. |

## Sweeps after the fixes of 0.4.0's bugs

On 9f2ef4a1, 2 of 5,000 seeds from 700,000 on failed, and 2 of 520 disasters. None lost data. 500 seeds of jobs and 500 of quotas passed. On 23c1e2a0, 520 other disasters passed.

| Seed | What showed | What was wrong |
| --- | --- | --- |
| 701547 | A starting node exited. | The system. [B37](bugs/B37-garbled-replies-end-a-starting-node.md) is fixed. |
| 704430 | One client's calls waited 14.5 s in a one-way cut. | The system. [V21](bugs/V21-a-nodes-pings-hide-a-one-way-cut.md) is fixed. |
| disasters 1060115 and 4060001 | A second salvage gave a time that was 6 and 13 s before the oldest lost change. | The judge. A writer had marked its file as short just after the first salvage, and the second disaster lost that change, of which the judge knew nothing. The seeds failed in 3 of 6 runs, and in none of 16 if the mark did not count as a change. The judge now counts it, on a shard that has lost an acknowledged write, has not been flushed on request since, and whose time is that of its start. A reviewer, a model, noted that a time stuck at the start would now pass on just those shards. See below for what replaced that. |

After its fix, seed 704430 passed 72 runs in a row. At least two runs just before those had failed, and we do not know how: a later pass in the same process removes a seed's trace, and we had kept only the last line of output.

Another reviewer, a model, replaced the judge's excuse for a lost mark with evidence. The file must have lost an acknowledged write, its writer must have heard the owner's answer since the last flush, and a link to it must now succeed. The time is then held to that answer's.
The excuse had also gone by a flush that the judge itself makes after the salvage. With that mistake, seed 4060001 failed in 2 of 17 runs. Without it, that seed and 1060115 each passed 30 times.
With the second time forced back to the first start on shards with short files, the new judge failed 9 of 60 seeds and the old one 8, and neither passed a time that was too early. So that trial showed no gap in the old judge.

That judge was still loose in two ways. It never saw the mark made, and it looked for a lost one only to excuse an early time. It now demands that a short file refuses a link once its writer has heard, and weighs a lost mark as any other acknowledged change.
We staged a loss by leaving marks out of a shard's last change, so that a salvage claimed to have kept them. The looser judge passed 10 runs of 10 of those two seeds, and the new one failed 8. Without the staging it passed all 10. It also fails if links to short files are allowed, which `disaster.TestSomeSeedFailsWithoutEachRule` shows.

Seed 800310 ran out of the two minutes that its cold audit has, in 5 of 6 runs. Nothing hung: the files took 36 s, the search of the audit log 58 s, and the three snapshots 35 s.
The search lists 780 objects twice, in pages of three at 100 ms each. Its second listing is new, and finds the moves that happen during a search. Listing only the latest keys would not help here, since clocks may differ by longer than the run.
So the test asks for more than its bucket can do. With the show audited beside the rest, under the same deadline, the seed passed 3 runs of 3. A reviewer, a model, found that looser by up to 58 s, so it was undone.
We then added the bucket's mean time for the second listing alone, as the part that was new. Two runs of two still failed, since the snapshots can take over 50 s by themselves, and the first listing is as much the test's own doing.
Now the search comes last. Everything else must end within the two minutes, and only the search gets more: the mean time of two listings, by the count of the log's objects. That is nothing for a bucket with ordinary pages. The seed passed 3 runs of 3, with 27 to 74 s to spare.

Seed 801848 did not settle within two minutes, in 3 of 4 runs. Four separate faults had struck one node, so it was kept out for 160 s, as [the reference](half-working-machines.md#details-as-of-060) says. The cluster was healthy and balanced meanwhile.
So the test is wrong. With a wait for the rest of that time, the seed passed 3 runs of 3. But the reviewer saw that false strikes would then excuse themselves, so that was undone too. A right test must count the faults that each node has had.
The simulator now does, for each boot. A fault can earn one strike, or two if it is the first, and one that has brought none by the next settling is forgotten. A node with no more strikes than that may return late, by as much as its exclusion exceeds the 80 s that fitted before. All else must have recovered within the two minutes.
The seed had failed 5 of 11 runs just before, and then passed 8 of 8, of which at least five needed the longer wait. `simulation.TestOnlyStrikesThatFaultsHaveEarnedExcuseALongerWait` has the false strikes.

Seed 803012 did not settle either. A spot node was drained while it was cut off, and then kept running and waited for an `--undo`. The simulated operator ends such a node only if it has never joined, by reading. The cluster was healthy.
Simulated freezes had made the cluster forget the node before its drain, and such a node [waits by design](bugs/O121-a-forgotten-node-ignores-sigterm.md). The operator now ends a barred node that is listed as booting. The seed failed in 4 of 23 runs before that, and in none of 18 after.
A second reader, a model, found the test as strict: a node leaves that list when it joins and when its drain ends, so a drained node that fails to exit still fails the seed.

Those three were the failures among 4,350 seeds from 800,000 on, which ran on cae02733, 381c5384 and 6e7577e2. On the last, 2,000 seeds of jobs, 2,000 of quotas, 520 disasters and 5,000 transfers passed.

## Sweeps after stamped sectors

The aim was 3,000 seeds. 330 of the cluster ran from 920,000 on, and all passed. So did 1,229 of 1,230 disasters, of all five kinds.

**Disaster 1930093 failed.** In its second disaster, shard 3 lost an unlink and a create from the last 0.4 s, which the judge says that a journal still had. Both were later than the time that the salvage gave, so it did not vouch for them.
It failed in 2 of 14 repeats, and was later traced to [the salvage](bugs/W110-a-salvage-gives-up-what-a-replica-has.md).
