# `status` named no problem for a joiner that lost large packets from its first moment

**Found by** the project's own test of machines that half work, in about one run of a hundred.

**How it showed.** A node joined, lost large packets within 10 ms, and was declared down two seconds later, before any probe had judged it. Forty seconds on, `status` listed no problem. No call was held up.

**Cause.** `status` explained a node that has a fault, does not answer, or is out of touch. This one had no fault on record, and small messages reached it now and then, so it answered and felt connected while the planner counted it as down.

**Fix.** A node that is down is always a problem, and both messages for a node that answers name the MTU.

**Test.** `simulation.TestOneNodeThatHalfWorksStopsNothing/large_packets_in_of_n6` failed in 1 of 96 runs before. `admin.TestANodeThatAnswersAndCountsAsDownIsAProblem` stages the moment, and fails without the fix.

**Cost.** `status` says unhealthy for the moment between a node's return and the epoch that records it.
