# A salvage gave up the journals of running nodes, and those nodes deleted what it kept

**Found by** the review of the code, and the tester of the operator's tools on real processes, both models.

**How it showed.** With the operator cut off for 5 s, a salvage gave up a surviving zone's journal, and 20 of 20 frames with it. Nodes that had lost the bucket and outlived a salvage then flushed, and deleted the packs of 32 of 32 textures.

**Cause.** The only sign of life that the salvage looked for was the watermarks. Only a planner writes those, and there is none with one zone left or with the configuration gone. An owner deleted outdated objects on the word of its journals alone.

**Fix.** Every node that has joined overwrites a pulse of its own every 2 s. A salvage without nodes reads all the pulses twice, 6 s apart, and refuses if one has changed or cannot be read. An owner deletes only after a read of the configuration, begun after its checkpoint, shows no fence. A salvage that fences later finds that checkpoint.

**Test.** `fsck.TestASalvageGivesUpNoJournalOfARunningNodeThatIsNotPlanning`, `TestNodesThatOutliveASalvageDeleteNothingThatItKept`.

**Cost.** One PUT for each node every 2 s, which by Amazon's price list is $0.22 a day for each node. One GET before each batch of deletions. Speed was not measured.

**Left.** A node that reaches neither the bucket nor the operator cannot be told from a dead one. What it acknowledges is given up, as the salvage says.
