# E34: a stop leaves the night's machines on

**Found by** a tester, a model, on real processes.

**How it showed.** A cluster was stopped with six nodes, and started with three. A new autoscaler never stopped the other three machines.

**Cause.** It knew of absent nodes only if they were parked, starting or forgotten. A node that has left in a stop or on a signal is none of those.

**Fix.** `status` lists those among the awaited names too, so a surplus one is drained and stopped like the others.

**Cost.** From the code: one `--stop` for each such machine, even if it is off already.

**Test.** `autoscale.TestASurplusMachineWhoseNodeLeftInAStopIsStopped`, seen to fail without the fix.
