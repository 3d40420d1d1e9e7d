# D33: a hard-linked file that has lost a write fails a clone

**Found by** a tester, a model, on real processes. It came with the fix that marks the clones of such files.

**How it showed.** The clone of a whole shot failed with EIO. From a snapshot it did so for good, since the file cannot be rewritten there.

**Cause.** The first copy took the mark over, and the mark refused the link that was to be its second name.

**Fix.** A job's runner may link its own copy. The copy keeps the mark, so nobody can publish it.

**Cost.** None.

**Test.** `trees.TestAShotIsClonedThoughAHardLinkedFileHasLostAWrite`, seen to fail without the fix.
