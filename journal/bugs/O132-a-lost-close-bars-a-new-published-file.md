# O132: a lost close bars a new file in a publishing folder

**Found by** a tester, a model, on real processes. In 0.4.0 such a file stays mutable too, but can be renamed.

**How it showed.** A salvage lost only the closes of three new files. Forty seconds later a rename gave EIO on both workers, and root could overwrite the two that were read-only.

**Cause.** By reading, the writer's report of its last write clears the file's closer, but not the mark that its maker has yet to finish.

**Fix.** To clear that mark at every report would publish the file of a killed job. So the client remembers a finished close with the file's draft, and names it in each report until the bucket has it. The owner first marks the short files, and then closes the others again.
A node of 0.5.0 ignores the new field, and so leaves the file barred as before. A mount of 0.5.0 leaves stray bytes where the draft now has its note, so the note is the complement of the closed version, and no flag.

**Cost.** Eight bytes in a draft. A file stays barred if its maker's mount has ended before the salvage, since nobody then knows that it was finished.

**A like gap is fixed.** The clone of such a file from a later snapshot was not barred if a mount of 0.4.0 had been making it. `fsck.TestNobodyPublishesAFileThatWasUnclosedAtASalvage` failed without that fix, which costs nothing.

**Test.** `client.TestANewFileInAPublishingFolderIsFreeThoughASalvageHasLostItsClose` was seen to fail without the fix. It also has a short file and an open one, which stay mutable.
