# `node lost` succeeded and gave up nothing

**Found by** the tester of the operator's tools, a model.

**How it showed.** Two zones lost their disks, and one of the nodes had once been given a new disk. `node lost NAME` printed advice for it and exited with 0. So did the salvage, and every shard still waited. A script could not tell.

**Cause.** A bare name never gives up a replacement, so that a late repeat is harmless. The command failed only if that node was marked down, and with one zone left nobody marks it.

**Fix.** It also fails if the node neither listens nor writes to the bucket. The error gives the `NAME@VOLUME` to use.

**Test.** `admin.TestANodeThatNobodyIsLeftToMarkDownDoesNotRun`. `cli.TestLostFailsIfItGivesUpNothingOfANodeThatIsGone` checks the command's outcome on a simulated network, since another process can take a real dead node's port.

**Cost.** 6 s more in that case.
