# I4: a shot that moved during `export --delete` left the archive

**Found by** a tester, a model.

**How it showed.** A shot moved from a folder that the walk had yet to list into one that it had listed. Its old copy was deleted, it got no new one, and the command succeeded.

**Cause.** One listing was taken for proof that a name was gone.

**Fix.** Deletions wait for the end of the walk. The job then lists the source again, and keeps and reports whatever looks like something that has come in behind the walk. It also asks the source for each name once more. [The design](../transfer-rules.md#deleting) has the other options.

**Tests.** `transfer.TestWhatMovesBehindTheWalkKeepsItsCopy` and `TestAFileThatIsBackIsNotDeleted`.

**Cost.** A run that deletes anything lists the source twice, and the target needs room for old and new files at once. A file that moves behind both listings can still lose its copy until the next run.
