# A node that was cut off during a restore destroyed objects of the restored tree

**Found by** a tester of the operator's tools, a model.

**How it showed.** A node's link failed in the middle of a flush. The others took over, `shoal stop` finished, and a backup was restored. When the link came back, the node repeated its PUTs, and 16 of 48 flushed frames were gone. In a second case it repeated a DELETE, and took a pack and a run of the backup.

**Cause.** The restored run counted the same epochs, and so used the same names. An owner read the configuration once before its deletes, which were then repeated without end.

**Fix.** Every `shoal start` goes on from an epoch that is drawn at random from the next four billion after a gap, so names differ even if the restore has deleted the [history](O27-salvage-with-no-lineage.md). No DELETE sets out on a read of the configuration that is over 3 s old.

**Test.** `admin.TestANodeThatOutlivesARestoreHarmsNoObject`, which fails without either half.

**Cost.** Epochs have ten digits or more after the first start. While deletes wait or fail, a node reads the configuration up to once a second. Not measured.

**Passed over.** A conditional PUT for every object. The stray node's object might come first, and the restored run would then have to tell that from a repeat of its own.

**Left at the time.** A DELETE that has been sent may still arrive until its connection times out, and no store lets it be called back. Making it conditional would not help: the restored object has the same name and bytes, and so the same ETag, and the store cannot tell it from the one that was meant.
The backup still has the object, and nothing replaces it meanwhile. `admin.TestADeleteThatArrivesAfterARestoreHarmsNoObject` was expected to fail.
A start of a tree that only 0.2.0 has run skips nothing unless the history shows a reason, since that release's journals are known only by their epochs.

**Closed** by [restoring to a new prefix](../restore.md), which replaced the procedure above and its tests. A late request names the old prefix, so it cannot reach the new tree, and `shoal start` no longer skips epochs. Test: `restore.TestADeleteThatArrivesAfterARestoreHarmsNoObject`.
