# E35: the autoscaler stops a zone's last steady machine

**Found by** a tester, a model, on real processes.

**How it showed.** A zone's only node had a surplus number, and got SIGTERM. The autoscaler stopped its machine, and the cluster stayed on two zones.

**Cause.** A leaving node counted as surplus before its zone was looked at.

**Fix.** It is now judged by its zone like any other that does not serve.

**Cost.** None.

**Test.** `autoscale.TestAZonesLastSteadyMachineIsKeptThoughItsNodeLeaves`, seen to fail without the fix.
