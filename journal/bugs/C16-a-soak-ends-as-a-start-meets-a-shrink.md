# C16: a soak ends when the start of a zone meets a shrink

**Found by** a soak, after 30 minutes and 130 faults.

**How it showed.** It could not go on, since a node that it was starting had got SIGTERM.

**Cause.** The local cluster had just been told to shrink, and ends any surplus node that runs outside the configuration. The start of that node's zone took the exit for a failure.

**Fix.** A start does not fail for a node that is surplus by then. The scenarios still search every log for crashes.

**Cost.** None.

**Test.** `devcluster.TestAStartFailsOnlyForANodeThatIsStillWanted`, seen to fail without the fix. It holds the starting node at a pipe in place of its credential.
