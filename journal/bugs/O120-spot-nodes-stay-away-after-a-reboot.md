# O120: spot nodes never return after the steady machines reboot together

**Found by** a tester, a model.

**How it showed.** The reboot stopped the cluster cleanly, so the spot nodes exited with 0. Their machines stayed on, and `--start` did nothing to them, for good.

**Cause.** The autoscaler stopped and started only a machine whose drain it knew of.

**Fix.** It does the same for any spot node that has not joined within `--join-timeout` of its first start. Keeping the node's process alive would have mended only this one way to lose it.

**Cost.** The nodes are away for that timeout. A spot machine that takes longer to boot is stopped again and again, until the timeout is raised.

**Test.** `autoscale.TestASpotMachineWhoseNodeHasExitedIsStoppedAndStarted`.
