# The autoscaler removed a zone's last living node

**Found by** the review of the code, a model, and the tester who followed up earlier leads, a model.

**How it showed.** A day node had failed in the night, and the morning's shrink took its zone's night node. A node that an operator started in place of a dead one was drained within 2 s.

**Cause.** Surplus went by number alone. Only the decision to shrink looked at health, and not the drains that followed in every round.

**Fix.** No drain begins in an unhealthy cluster, and each zone keeps an active node whatever its number. The planner no longer counts a node that is down as staying.

**Test.** `admin.TestTheAutoscalerLeavesEachZoneALivingNode`, `TestTheAutoscalerLeavesAStandInAlone`.

**Cost.** The fleet may stay above its size while a day node is dead.
