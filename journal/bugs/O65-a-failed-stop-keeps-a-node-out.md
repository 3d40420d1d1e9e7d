# A `--stop` that failed before a growth kept its node out for good

**Found by** the tester of the operator's tools, a model.

**How it showed.** Three nodes drained and exited, and their `--stop` failed. The schedule then wanted them again. `--start` did nothing for machines that were up, and the cluster stayed at three.

**Cause.** The repeat of `--stop` was dropped once the name was wanted.

**Fix.** If such a node has not joined `--join-timeout` after its `--start`, it is drained, stopped and started again.

Another tester, a model, found the same for a node that is wanted back while it still drains, after a slow drain or the autoscaler's restart. It is treated alike.

**Tests.** `autoscale.TestAMachineWhoseStopFailedComesBack` and `TestAMachineThatIsWantedBackDuringItsDrainComesBack`. The first tester's case passes on real processes.

**Cost.** None for other nodes.

**Passed over.** Holding the name back until `--stop` succeeds. As in [O21](O21-timed-out-hook-stops-live-nodes.md), one broken hook would then stop every growth.
