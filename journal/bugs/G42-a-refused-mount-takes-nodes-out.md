# One mount of 0.4.0 kept the upgraded nodes out of service

**Found by** a tester, a model.

**How it showed.** If it was the only mount, each upgraded node was kept out of service. Beside another mount the node served, but the status blamed the firewall. No release had this bug.

**Cause.** New nodes refused its connections. It took that for a broken way, and told the old nodes that it had to go round. The planner believes most clients.

**Fix.** A named client of 0.3.0 or 0.4.0 may connect. Its echoes are answered, and every other call gets the refusal. So it has no complaint, and the status still lists it after the last old node has gone.

The first idea was to have the planner ignore such complaints. But the planner may run on an old node, and an old node's report does not say whose they are.

**Tests.** `wire.TestAnOutdatedWorkerGetsItsEchoesAndNothingElse`, seen to fail without the fix. A real mount of 0.4.0 was tried by hand.
