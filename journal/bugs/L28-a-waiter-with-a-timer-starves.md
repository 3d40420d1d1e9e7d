# A waiter for a lock starved if it had a timer

**Found by** a tester of the fixes of locks and of the Go client, a model.

**How it showed.** Four jobs took turns on a `flock`. A fifth, with a timer of 100 ms whose handler restarts calls, waited for 30 s. A local disk starved it for 15 s, so the finder did not count it, but the queue exists to prevent this.

**Cause.** The kernel ends the wait at each signal, and a waiter that was interrupted lost its place at once.

**Fix.** It keeps its place for a second, as between any two requests.

**Test.** `fsclient.TestAWaiterThatIsOftenInterruptedKeepsItsPlace`, seen to fail without the fix.

**Cost.** A free lock can stand unused for up to 2 s after a waiter has given up. That was wrong: see L30.
