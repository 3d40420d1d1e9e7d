# O132: a lost close bars a new file in a publishing folder

**Found by** a tester, a model, on real processes. **It is open.** In 0.4.0 such a file stays mutable too, but can be renamed.

**How it shows.** A salvage lost only the closes of three new files. Forty seconds later a rename gave EIO on both workers, and root could overwrite the two that were read-only.

**Cause.** By reading, the writer's report of its last write clears the file's closer, but not the mark that its maker has yet to finish.

**What is left to try.** To clear that mark too would publish the file of a killed job, since the report does not say how the file was closed. The client would have to remember a finished close until it is in the bucket, and tell of it again. That was not built.

**A like gap is fixed.** The clone of such a file from a later snapshot was not barred if a mount of 0.4.0 had been making it. `fsck.TestNobodyPublishesAFileThatWasUnclosedAtASalvage` failed without that fix, which costs nothing.

**Test.** `client.TestANewFileInAPublishingFolderIsFreeThoughASalvageHasLostItsClose` is marked as expected to fail.
