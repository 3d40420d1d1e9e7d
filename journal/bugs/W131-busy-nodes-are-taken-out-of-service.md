# W131: busy nodes were taken out of service

**Narrowed, on the planner's model only.** Found by a tester, a model, in the record of [the studio's peak](../the-peak.md), where nodes were taken out of service 99 times.

**Cause.** A full processor delays all of a node's probes. A node at which clients queued was excused only for its echoes, so its late wake-ups and syncs still counted from 25 ms on.

**Fix.** While its clients queue, and it does three quarters of the typical node's work or more, no probe under 250 ms counts against it. One that its host starves does less, and is relieved as before.

**Cost.** Such a node stays although its disk may really take 200 ms. A commit passes over one slow journal of three.

**What is left.** The peak has not been run again. A node whose link other programs fill is still called slow, since it carries too little of its own to explain the queue.

**Test.** `planner.TestANodeWhoseClientsQueueKeepsItsPlaceWhileItDoesItsShare`, which fails without the fix.
