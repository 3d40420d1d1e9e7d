# After a long cut, the Go client said that a replaced file was missing

**Found by** the tester of the clients, a model.

**How it showed.** A client had a name cached and was cut off before it had the inode. Another published a new version by rename, and two minutes later the old inode was purged. When the cut ended, 18 of 24 calls gave ENOENT for a name that had never been absent.

**Cause.** The client turned ESTALE into ENOENT, which is right only if the file was removed. The kernel walks the path again instead.

**Fix.** Every call by path walks again on ESTALE, up to four times, and then reports ESTALE as it is. The bound is for a name whose inode a salvage has lost, which would otherwise loop for ever.

**Test.** `client.TestANameThatWasReplacedDuringALongCutIsNeverMissing`.

**Cost.** None.

**What the test added.** With the loop alone `Link` still failed: an inode that has lost its last name but is not yet purged gives ENOENT, and not ESTALE. `Link` now looks whether the name has come to stand for another file.
