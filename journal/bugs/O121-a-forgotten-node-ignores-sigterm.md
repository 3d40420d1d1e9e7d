# O121: a node that was forgotten and then drained ignores SIGTERM, and exits when it is asked back

**Found by** a tester, a model.

**How it showed.** Two spot nodes were paused for over a minute, and their names were drained.

**Cause.** A node that leaves waited for a configuration that names it. And the end of a bar lists the name among those that have left, which the waiting node took for its own finished drain.

**Fix.** A node that is barred and not listed leaves at once. One that is trying to join again passes over that list.

**Cost.** None.

**Test.** `simcluster.TestAForgottenNodeWhoseNameIsDrainedCanStillQuitOrReturn`.
