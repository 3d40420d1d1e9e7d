# Two sound zones yielded to a dead one

**Found by** the tester of the core, a model, who tried to break the first fix for [two planners](E2-two-sides-duel.md).

**How it showed.** One node of zone b was dead, and zone c cut off and marked down. Zone a then died as c came back. Zones b and c had every record, and served nothing until a returned. No release had this bug.

**Cause.** The lighter side took being marked down as proof that the other side lives. It proves only that it lived then. Either replica can seal a segment of two, so the sides weighed the same, and the tie went to the dead.

**Fix.** A side yields only to one that is itself up in two zones in the configuration. And a watcher that is outweighed reads the silent nodes' pulses in the bucket: those that stand still are on no side.

**Test.** `simulation.TestTwoSoundZonesYieldToNoDeadOne` and `TestTheLighterSidePlansOnceTheOtherIsDead`.

**Cost.** Where only the pulses can tell, planning resumes after about 7 s. An outweighed watcher makes two GETs for each silent node in each 6 s.

**What failed, or was passed over.** Letting the lighter side try again after a while would need no pulses, but each try marks a living, heavier side down.
