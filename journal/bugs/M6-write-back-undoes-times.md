# A write-back undid a later `futimens` or `fchmod`

**Found by** the review of the code, a model.

**How it showed.** A job stored through a mapping and then set the time. The write-back came later, and set it anew.

**Cause.** A write-back is a write, and nothing ordered it before the change.

**Fix.** A change of the modification time or the mode first writes the file's pages back. At first only those of its own mount were, which a tester found. Now the owner also recalls another mount's write lease for a change of that time, or one that sets a set-id bit.

**Test.** `mount.TestAWriteBackUndoesNoLaterTime`.

**Cost.** Such a change drops the pages of a file that is mapped for writing.
