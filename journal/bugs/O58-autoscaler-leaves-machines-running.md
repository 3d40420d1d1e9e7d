# The autoscaler left surplus machines running

**Found by** a model, as a lead in the operator's tools.

**How it showed.** A machine whose node had never joined, or had been down for 15 minutes, was not stopped at the next shrink or any later one. Nor was one whose autoscaler was killed between the drain and `--stop`.

**Cause.** The surplus came only from the nodes in the status, and from the autoscaler's memory.

**Fix.** The configuration already lists the names that were started or forgotten. The status gives them as `awaited`, and they are drained and stopped like any surplus. The drain bars the name, so a node that joins meanwhile is emptied first. A new autoscaler repeats `--stop` for each parked name at once, where it did so only before a start.

**Tests.** `autoscale.TestASurplusMachineIsStoppedThoughItsNodeIsNotInTheCluster` and `TestAMachineThatAnEarlierAutoscalerHasDrainedIsStopped`.

**Cost.** Each start of the autoscaler runs `--stop` once for every parked name.
