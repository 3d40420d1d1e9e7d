# A shutdown that was cut short made the nodes exit again after the reboot

**Found by** the tester of the core, a model.

**How it showed.** Six nodes got SIGTERM, and SIGKILL 2 s later, as when a UPS runs out. Started again, four of them drained themselves and exited with 0, so nothing restarted them. Two zones were left. No data was lost.

**Cause.** SIGTERM begins a drain, and a node's next boot inherited any drain that had not ended.

**Fix.** It inherits only an operator's or the autoscaler's, which bars the name.

**Test.** `node.TestADrainThatIsCutShortOutlastsARebootOnlyIfAnOperatorAskedForIt`, seen to fail without the fix.

**Cost.** Earlier releases barred no names. So a drain that was under way when such a cluster crashed has to be asked for again after the upgrade.
