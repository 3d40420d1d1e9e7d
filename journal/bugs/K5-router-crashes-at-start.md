# Any client could crash as it started on a busy machine

**Found by** the review of the code and the audit of CI, both models.

**How it showed.** Tests that start a mount failed with "the mount is not served: EOF", four times in two overloaded runs.

**Cause.** `NewRouter` started a timer of 100 ms before it stored its first view. If the thread lost its processor in between, the timer found nil.

**Fix.** The timer starts last.

**Test.** `route.TestARouterThatIsMadeOnABusyMachineDoesNotCrashTheProcess` failed 6 times of 6 before, and none after.

**Cost.** None.
