# X9: another worker can publish a file that has lost unsaved writes

**Not fixed** while the writer has not come back.

**Found by** a reviewer of the documents, a model.

**How it shows.** With `--save-on-close`, a worker is cut off for over 3 s while another looks at its file. The writer's own rename then gives EIO, but the other's succeeds.

**Cause.** Only the writer knows whether it had unsaved writes when its lease was broken.

**Fix.** A writer whose write is refused, after a cut or for a quota, tells the owner before it tells its job. The owner marks the file as a salvage does, so nobody can rename or link it until its bytes change.
The inode remembers which lease was broken until then, so a late word does not bar a file that a rerun has written since.

At first the mark also failed `shoal rm` of the file, which moves it to a private name, as a tester, a model, found. Such a move is now allowed (`trees.TestAFileThatHasLostAWriteCanBeRemoved`). A clone at first dropped the mark, and so could be published. From level 5 it keeps it (`trees.TestTheCloneOfAFileThatHasLostAWriteCannotBePublishedEither`).
Another found that `chmod a-w` still made a marked file immutable, so that it could be neither mended nor moved. It now stays mutable (`fsclient.TestAFileThatHasLostAWriteDoesNotBecomeImmutable`).

**Cost.** One more call and commit for each such loss.

**What is left, and why.** While a worker is silent, the owner has had the same messages from it whether it has unsaved writes or none. So it must refuse both files or neither.
Refusing both would make the rerun of every dead worker's job fail as it moves the old log aside. Such a file has never been closed, and on any mount a rename of that can publish a part.

**Tests.** `fsclient.TestNobodyPublishesAFileWhoseWriterHasLostAnUnsavedWrite` is for the fix. `mount.TestAnotherWorkerCanRenameTheUnclosedFileOfASilentSaver` pins what is left.

**[The ruling](../open-bugs.md).** It is not fixed, and the docs now give it as behaviour. Anybody can rename a dead writer's unclosed file on a disk too. That was reasoned.
