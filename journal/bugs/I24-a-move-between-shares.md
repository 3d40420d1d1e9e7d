# I24: a file that moved between two shares lost its only copy

**Found by** `transfer.TestSeeds`, in 3 of its first 2,000 seeds.

**How it showed.** One share listed a folder, a shot then moved there, and another share deleted the shot's old copy. Both succeeded.

**Cause.** The fix of [I4](I4-a-moved-shot-leaves-the-archive.md) sees only the moves during a share's own run.

**Fix.** Before a share deletes, it looks for files that the target lacks and that have the size and time of a doomed one. It copies those itself. Failing instead would have made the order of shares matter after every rename.

**Tests.** `transfer.TestAShareCopiesAMovedFileBeforeItDeletesTheOldCopy`.

**Cost.** A share that deletes anything lists both trees once more, and describes what it deletes. A file that has meanwhile also been written is not recognised, and gets its copy in the next pass. So it was with one that had moved over another, until [I34](I34-a-share-deletes-what-was-renamed-over-another.md).
