# A salvage kept records whose positions a lost takeover had reused

**Found by** the simulator of disasters, in seed 9,000,015.

**How it showed.** An owner was cut off with a create that only it had. The client repeated that at the successor, which gave the file another number, and wrote the file. Then both of the successor's disks were lost.
After the salvage the name stood for the first, empty file, and the client's rename published it. A lost file's number could also come to stand for another file.

**Cause.** The salvage kept the old owner's uncertain records, and allowed for them only in the time that it gave. Any takeover that is lost without a trace can do the same, but until there were dormant successors that needed both losses within about a second of it.

**Fix.** The salvage gives up the uncertain records, if no replica of the takeover is left, and it knows to within seconds how far the segment was committed. An owner that has consented to its successor notes that in a mark every 5 s, since the bucket takes no watermarks then.
The first try only noted their positions as lost, so that a rename which relied on one would be refused. That missed this seed, whose rename named another inode.
The second gave them up after any takeover that had lost two replicas. Seed 9,000,080 showed that a planner may declare one onto nodes that have just died, so that cost an acknowledged write for nothing.

**Test.** `fsck.TestASalvageGivesNoLostFilesNumberToAnother`, which also fails without the rule.

**Cost.** In that case a salvage may give up the last few seconds of acknowledged changes, for which it never vouched.

**Still open.** In the case of [J25](J25-a-salvages-time-is-far-too-early.md) the uncertain records reach back to the last checkpoint, so they are kept, and only their positions are noted as lost. So they are if a replica of the takeover is left, and never heard of its start.
A tester, a model, staged both, and in each a lost file's number stood for another file. `fsck.TestNoNumberIsReusedThoughATakeoverHadJustBegunToServe` and `TestNoNumberIsReusedThoughAReplicaMissedTheTakeover` are expected to fail.
The first needs J25's fix. In the second the disks that are left look just as if the takeover had never started, so giving the records up is the try that cost an acknowledged write. Giving the uncertain files new numbers might mend both, and was not built.
