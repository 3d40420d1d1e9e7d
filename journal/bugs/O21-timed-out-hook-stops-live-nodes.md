# A `--stop` hook that had timed out later terminated nodes in service

**Found by** the tester of the operator's tools, a model.

**How it showed.** The cloud's API hung during a shrink. The autoscaler gave the hook up after 5 minutes and grew the cluster again. The command that the hook had called then got through, and took one node of each zone with its disk.

**Cause.** Only the shell was killed.

**Fix.** A hook leads a POSIX session of its own, and every process in that is killed. The first fix killed one process group, and a tester found that timeout(1) makes another.

**Test.** `cli.TestAHookThatIsGivenUpLeavesNothingRunning`.

**Cost.** None.

**Left.** A command that calls setsid(2), or runs as another user, is not ended. A request that the provider has already queued cannot be called back. Holding a name back until its stop hook has succeeded would cover that, but one broken hook would then stop every later night's growth.
