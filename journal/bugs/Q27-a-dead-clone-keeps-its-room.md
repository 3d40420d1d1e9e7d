# Q27: a clone that fits gets EDQUOT after a handoff or a failover

**Found by** a tester, a model, on real processes. It is also in 0.4.0.

**How it showed.** A project had room for a clone once, but not twice. The clone failed when its shard moved. After a kill, plain writes were refused too.

**Cause.** A copy on another shard than its folder is made without a name, and was charged until its maker asked for a refund. A runner that had died never did. From the code, an old runner can also name its copy just after the next one has tidied up.

**Fix.** A runner's copy is charged only when it gets its name, which the quota can refuse. A run that gets EDQUOT and finds another run's copy starts afresh, up to three times.

**Cost.** From the code: the clone of a file of over 4 GiB that does not fit may be refused only at its end.

**Test.** `trees.TestACloneThatJustFitsItsQuotaOutlivesItsNode`, seen to fail without the two changes. `TestACloneStartsAfreshIfAnEarlierRunsCopyTakesItsRoom` stages the late name alone, and fails without the fresh start.
