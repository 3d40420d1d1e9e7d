# After a slow drain, the autoscaler never stopped the machines that had finished first

**Found by** the tester of the operator's tools, a model.

**How it showed.** Nine nodes shrank to three behind a throttled store. Three drained at once, and three took over five minutes. Only the slow ones' machines were stopped.

**Cause.** The names were noted only once the whole drain had returned. An attempt ends after five minutes, and the next took its names from the status, which those that had left were no longer in.

**Fix.** The names are noted however the attempt ends. Each round first stops those that have left, after a drain of their own confirms it.

**Test.** `autoscale.TestASlowDrainKeepsNoDrainedMachineRunning`.

**Cost.** None. An autoscaler that was killed meanwhile still forgot them, until [O58](O58-autoscaler-leaves-machines-running.md).
