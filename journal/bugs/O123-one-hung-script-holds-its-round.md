# O123: one hung script holds up the other machines of its round

**Found by** a tester, a model, on real processes.

**How it showed.** `--start` hung for one node. A spot node that had been started with it was taken away, and was not started again for 5 minutes.

**Cause.** The fix of [O117](O117-a-slow-script-stops-the-autoscaler.md) made one action of all that were due together, and that lasted as long as its slowest script.

**Fix.** Machines share only the announcement or the drain. Each script then ends its own action.

**Cost.** The end of each `--stop` is announced by itself, so 54 machines take up to 54 changes of the configuration in place of one.

**Test.** `autoscale.TestOneHungScriptHoldsUpNoOtherMachineOfItsRound`.
