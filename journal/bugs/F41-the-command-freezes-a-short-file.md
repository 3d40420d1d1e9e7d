# F41: `shoal immutable` freezes a file that has lost a write

**Found by** a tester, a model, on real processes.

**How it showed.** A file had lost a write, so no rename, link or `chmod` could publish it. `shoal immutable` on its folder succeeded, and the file could never be written again.

**Cause.** Only the rule for read-only files looked at the mark.

**Fix.** The owner refuses to make such a file immutable, with EIO. Both ways now go by the same test as a rename. The command names the file and the cure.

**Cost.** The command stops part-way, since a client cannot see the mark before it freezes the folder. It can be repeated. Nothing was timed.

**Test.** `fsck.TestNobodyPublishesAFileInWhichASalvageUndidAWrite` and its two neighbours now try this too, and were seen to fail without the fix.
