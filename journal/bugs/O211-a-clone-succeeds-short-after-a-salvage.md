# O211: a clone went on through a salvage, and succeeded with files missing

**Found by** a tester, a model.

**How it showed.** Three of six nodes lost their disks while shots were being cloned from a snapshot. A job whose own shard had survived waited, went on after the salvage, and exited with 0 with 3,076 of 4,000 files.

**Cause.** A salvage ends the jobs that are stored on its shards, but a copy is made on its source's shards. The only other guard was in the catch-up of a live clone, and asked only the shards of folders. A run that found the switch logged checked nothing.

**Fix.** A job stores the epoch at which it was taken, and the configuration that of the last salvage. A clone makes no switch if a salvage has come since. It looks again at its end, since the switch itself can wait through one, and then fails and says that the copy is at its path.
A removal goes on. What a salvage brings back of its tree goes to `lost+found`, as for one that had finished.

**Options.** To ask each shard of the copy for its last salvage would spare the clones that lost nothing, but a later run would need the list of those shards. `Unrepaired` alone will not do, since a repair can end before a long clone does.

**Cost.** Every clone that runs during a salvage fails, whichever shards it uses. The runner goes by its own node's configuration, of which a salvage tells every node before it waits out the leases.

**Tests.** `trees.TestACloneFailsIfAnotherShardIsSalvagedMeanwhile` and `TestARunThatFindsTheSwitchLoggedVouchesForNoCopyAfterASalvage`.
