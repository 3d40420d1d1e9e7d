# O117: one slow script stops the autoscaler, which then drains by an old status

**Found by** a tester, a model.

**How it showed.** While one `--stop` hung, no spot node was started again. After a slow script, a node had died, and the autoscaler drained and terminated the last node of that zone.

**Cause.** A round ran its starts, its repeated stops and its drains in turn, each for up to 5 minutes, and all by one status.

**Fix.** The three begin together, and a slow one goes on beside later rounds, which leave its names alone. Outcomes are recorded only at the end of a round, so no round has a status from before an outcome that it knows. Reading the status again before the drain would have mended only the second symptom.

**Cost.** Two drains can now be under way at once.

**A peer that dies as the drain begins.** No status can show that, so the tester's script still ended with an empty zone. The planner now calls off the autoscaler's drain of one node in each zone whose staying nodes are all down.
It also keeps such a node listed while those are merely silent, since a small drain can end before a death is known. An operator's drain goes on, and so does that of a node which has been told to quit.
The node may have given its shards away by then, and gets them back. A peer that dies just as the drain ends still leaves its zone empty until it is started again.

**Test.** `autoscale.TestNoDrainGoesByAStatusFromBeforeASlowScript`, `TestSpotNodesComeBackSoonBesideASlowScript` and `simulation.TestAnAutoscalersDrainSparesWhatHasBecomeAZonesLastNode`.
