# "Safe to delete" and "safe to terminate" stopped being true

**Found by** the review of the code, and the tester of the operator's tools on real processes, both models, and the tester who followed up earlier leads, a model.

**How it showed.** After `shoal stop`, two machines rebooted, the cluster ran again, and a waiting job's frame was acknowledged. The operator deleted the journals as they had been told that they could, and 4 of 4 shards waited for good. Drained machines that rebooted were given shards again. A drain also freed machines whose earlier disks were still needed.

**Cause.** Any join undid a stop, but for a list of names that might be booting, and that list missed forgotten nodes, reboots, and joins during the stop. A drained name could join at once. The drain followed a volume only under its present name.

**Fix.** An operator's stop sets `Held`, and an operator's drain bars the names. A node that meets either waits, says so in its log, and tells systemd that it has started. `shoal start` and `node drain --undo` lift them. A volume that the configuration still has is always let in. The drain follows every volume that has had a name, and fails if a bar is lifted meanwhile. Signals set no fence, since every reboot sends one.

**Test.** `admin.TestJournalsMayStillBeDeletedAfterAStopThoughMachinesComeBackUnasked`, `TestDrainedMachinesStaySafeToTerminateThoughTheyComeBackUnasked`, `TestADrainDoesNotFreeMachinesWhoseEarlierDisksAreStillNeeded`, `TestAMachineThatComesUpDuringAStopDoesNotEndIt`, `TestOnlyANodeThatWasToldToQuitUndoesTheStopThatFollowed`, `TestTheAutoscalerStartsOnlyTheNamesThatItHasDrainedItself`.

**Cost.** Format and protocol 3. Scripts that start nodes after a stop, or use a drained name again, need one more command.

**What went wrong on the way.** Testers broke the first version in four ways. It dropped the list of booting names, as no longer needed, and so a node that had been down undid a stop by SIGTERM: the list is back for that case, and has the forgotten nodes too. The autoscaler's announcement lifted any bar, so it restarted an operator's drained nodes 1.5 s after "safe to terminate": it now lifts only its own. `dev scale` did not ask names back, and hung on its second growth. And a stop just after a start waited for a planner that was not there: a tree at rest now stops at once.

The second version had a new state, the node that waits, and testers broke that too. One that had lost the bucket, or had waited through a restore, still showed the cluster as stopped, so `flush` and `stop` through it succeeded on a running cluster. Such a node now reads the bucket before it shows anything, and `stop` always asks for the change (`TestANodeThatHasMissedTheStartConfirmsNoFlushAndNoStop`).

A salvage that made a new configuration lifted every drain, and the machines joined unasked. The watermarks now keep the drained names as they keep the revocations, and a drain returns only once they have them (`fsck.TestDrainsAndRevocationsBindAfterTheConfigurationIsLost`). If both objects are lost, the salvage says that drained nodes can join.
