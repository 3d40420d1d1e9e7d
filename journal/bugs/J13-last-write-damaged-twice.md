# Damage to the very last write, on both disks that have it, loses it unseen

**Found by** the developer who fixed [damage in two journals](J9-damage-undoes-later-writes.md), a model.

**How it showed.** In a staged run a record is acknowledged by two replicas, both crash before they write anything else, and the record is damaged on both. The takeover goes on without it.

**Cause.** Only a later write proves that an earlier one was synced. A bad last write looks just like one that the crash has torn, which is the normal result of a power cut and must not strand a shard.

**Fix.** None. Proof would take a second sync before each acknowledgment. A node probes its disk four times a second, so only writes of the last 250 ms before the crash are exposed, and only if no third replica has them.

**Test.** `journal.TestDamageToTheVeryLastWriteOfBothHoldersIsNoticed`, which is marked as expected to fail.

**Cost.** None.
