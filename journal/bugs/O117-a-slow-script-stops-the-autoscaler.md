# O117: one slow script stops the autoscaler, which then drains by an old status

**Found by** a tester, a model.

**How it showed.** While one `--stop` hung, no spot node was started again. After a slow script, a node had died, and the autoscaler drained and terminated the last node of that zone.

**Cause.** A round ran its starts, its repeated stops and its drains in turn, each for up to 5 minutes, and all by one status.

**Fix.** The three begin together, and a slow one goes on beside later rounds, which leave its names alone. Outcomes are recorded only at the end of a round, so no round has a status from before an outcome that it knows. Reading the status again before the drain would have mended only the second symptom.

**Cost.** Two drains can now be under way at once.

**What is left.** The tester's script kills the node as soon as the slow script starts. The drain now begins in that same moment, from a healthy status, so the script still ends with an empty zone. A drain that has begun is not called off when a peer dies.

**Test.** `autoscale.TestNoDrainGoesByAStatusFromBeforeASlowScript` and `TestSpotNodesComeBackSoonBesideASlowScript`.
