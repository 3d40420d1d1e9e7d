# O203: a restarted autoscaler ended every spot machine

**Found by** a tester, a model.

**How it showed.** Restarted while the nodes did not answer, or while the groups' machines were booting, it set each group's size to 0 at once.

**Cause.** It took the spot nodes that answered for the groups' size, and its first round imposed that. Named machines had the same fault, which no tester had shown: a name that an earlier process had started counted as surplus until its node joined.

**Fix.** A new process only follows what it inherits. It takes in each node that appears, and counts silent ones too. Its first `--resize-command` comes when the policy asks for more than it has seen, or for fewer in a healthy cluster, or after `--join-timeout` of health. Named machines that are booting get the same time.

**Our wrong guess** was that every awaited name might be booting. That list also has the names which left in a stop, and an old test showed that those machines would then have run on. The status now tells the two apart.

A second tester, a model, found that a schedule set the groups to its own size in the first round, below what the load had asked for. That first size now covers the present load. Paused spot nodes also leave a cluster healthy, so silent nodes count whatever its health.

**What remains.** If the load calls for a growth while an earlier process's machines boot, the new size can be below the one that they were asked for. It is never below the nodes that run. Only storing the sizes in the cluster would end that.

**Cost.** After a start, a group with too few machines is mended up to five minutes later.

**Tests.** `autoscale.TestARestartedAutoscalerEndsNoMachineThatItCannotSee` and `TestARestartedAutoscalerLetsNamedMachinesBoot`.
