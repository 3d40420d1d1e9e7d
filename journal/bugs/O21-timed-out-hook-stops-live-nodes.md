# A `--stop` hook that had timed out later terminated nodes in service

**Found by** the tester of the operator's tools, a model.

**How it showed.** The cloud's API hung during a shrink. The autoscaler gave the hook up after 5 minutes and grew the cluster again. The command that the hook had called then got through, and took one node of each zone with its disk.

**Cause.** Only the shell was killed.

**Fix.** A hook has a process group of its own, and all of that is killed.

**Test.** `cli.TestAHookThatIsGivenUpLeavesNothingRunning`.

**Cost.** None.

**Left.** A request that the provider has already queued cannot be called back. Holding a name back until its stop hook has succeeded would cover that, but one broken hook would then stop every later night's growth.
