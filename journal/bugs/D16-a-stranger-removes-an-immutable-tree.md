# D16: anybody whom the mode lets write can remove another user's immutable tree

**Found by** a reviewer, a model. The test below reproduced it.

**How it showed.** The manual says that `shoal rm` empties the immutable folders that you own. It also emptied those of others, if their mode had allowed writing before they became immutable.

**Cause.** The owner let a dismantling fall through to the ordinary check of the mode.

**Fix.** Only an immutable folder's owner, or root, may dismantle it. The job checks that before it removes anything.

**Cost.** None.

**Test.** `trees.TestOnlyItsOwnerRemovesAnImmutableTree`.
