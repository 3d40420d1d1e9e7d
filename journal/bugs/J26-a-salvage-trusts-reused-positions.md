# A salvage kept records whose positions a lost takeover had reused

**Found by** the simulator of disasters, in seed 9,000,015.

**How it showed.** An owner was cut off with a create that only it had. The client repeated that at the successor, which gave the file another number, and wrote the file. Then both of the successor's disks were lost.
After the salvage the name stood for the first, empty file, and the client's rename published it. A lost file's number could also come to stand for another file.

**Cause.** The salvage kept the old owner's uncertain records, and allowed for them only in the time that it gave. Any takeover that is lost without a trace can do the same, but until there were dormant successors that needed both losses within about a second of it.

**Fix.** If a takeover may have started without leaving a trace, the salvage gives up the records that it does not know to be committed. A replica that still runs knows that to within a message.
For one that has restarted, the watermarks tell, which took the second fix of [J25](J25-a-salvages-time-is-far-too-early.md). An owner that has consented to its successor notes it in a mark every 5 s, since the bucket takes no watermarks then.

| Option | What came of it |
| --- | --- |
| Keep the records, and note their positions as lost | It missed this seed, whose rename named another inode. |
| Give them up only if no replica of the takeover is left, and the commit is known to within seconds | It came from seed 9,000,080, in which a takeover was declared onto nodes that had just died, so that an acknowledged write was given up for nothing. A tester, a model, staged both exceptions, and in each a lost file's number stood for another file. |
| Give the uncertain files new numbers | It was not built. A name would still stand for the empty file, and a chunk's version for other bytes in a cache. |
| Let a takeover take no change until all three replicas or the bucket know of its start | It was not built. It would slow failovers within the promises, for the sake of a loss beyond them. |
| Always give them up | It was chosen. If a replica is left that never heard of the start, the disks look just as if there had been none, so no rule can both keep the records and be right. |

**Tests.** `fsck.TestASalvageGivesNoLostFilesNumberToAnother`, which also fails without the rule. `TestNoNumberIsReusedThoughATakeoverHadJustBegunToServe` and `TestNoNumberIsReusedThoughAReplicaMissedTheTakeover` are the two exceptions.

**Cost.** Two zones must lose their journals between a takeover's declaration and the record of its start. The salvage may then give up the last few seconds of acknowledged changes, for which it never vouched.
If only one replica is left, that has restarted, and the watermarks lack its segment, it gives up all since the last checkpoint.
