# O215: a restore let half-written files be published that a salvage had barred

**Found by** a tester, a model, who read the code.

**How it showed.** A salvage bars a file that was open for writing from being renamed or linked. After a backup and a restore, the rename succeeded.

**Cause.** That bar is the writer's name in the inode, and a restore clears every writer.

**Fix.** A restore marks the file as short if a salvage had barred it by the time of the snapshot, as a clone from a snapshot does. A file that was merely open then is not barred.

**Cost.** A restore reads one more key for each salvage.

**Test.** `restore.TestARestoreBarsJustTheFilesThatASalvageHadBarred`.
