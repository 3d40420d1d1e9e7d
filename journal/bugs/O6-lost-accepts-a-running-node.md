# `node lost` accepted a node that still ran

**Found by** the review of the code, and the tester of the operator's tools on real processes, both models.

**How it showed.** From a machine that reached only the bucket, `node lost` gave up an active node's volume. The node exited, and could never rejoin.

**Cause.** A failed dial was taken for a dead node, and one that was marked down was not dialled at all.

**Fix.** The command dials in any case, and watches the node's pulse in the bucket for 6 s. A pulse names its volume, so a namesake's does not count.

**Test.** `admin.TestLostRefusesANodeThatStillRuns`.

**Cost.** The command takes 6 s.
