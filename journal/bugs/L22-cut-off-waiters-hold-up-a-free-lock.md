# A cut-off mount's waiters held up a free lock for 6 s

**Found by** the tester of the clients, a model.

**How it showed.** Eight jobs on one worker waited for a `flock`, and the worker was cut off. A sound worker got the lock 5.9 s after it came free, against a promise of 3 s.

**Cause.** A waiter kept its place for as long as its request waited, up to 5 s, and a second more. Each dead one was then given its turn.

**Fix.** A request waits for 0.75 s, so all dead waiters lose their places together, within 2 s.

**Test.** `fsclient.TestWaitersThatAreCutOffHoldAFreeLockUpForLessThanALease`, seen to fail without the fix.

**Cost.** Each waiter sends a request every 0.75 s, where it sent two every 5 s.

**Passed over.** Taking all of a client's places when one misses its turn. A lost zone has many clients, and each would still cost a second.
