# I9: one error of the source was dropped

**Found by** a tester, a model.

**How it showed.** With one EIO, a share skipped a whole show, or a list left old bytes under a file's other name. Both succeeded.

**Cause.** An entry whose `stat` had failed had no type, so it passed for a file of another share. The search for other names only noted a failed listing.

**Fix.** An entry without a type concerns every share. The search reports what it could not read, unless it has found every name.

**Tests.** `transfer.TestEveryShareReportsAnEntryOfUnknownType` and `TestOtherNamesAreFoundOrTheSearchIsReported`.

**Cost.** A user's list fails if a file has a name that cannot be found, and a folder of the source cannot be read.
