# I29: a write just after the comparison was marked as the copy

**Found by** a tester, a model, from reading. Staged tests then showed it in both directions.

**How it showed.** A program rewrote a file in the target, with the same size, just after an import or an export had compared it. The job gave it the original's time and marked it as the copy. Every repeat then skipped the file, though its bytes differed.

**Cause.** An import set the time and the fingerprint whatever had happened since the comparison. An export marks only a file whose time is still right, but it set that time again whenever it mended other attributes.

**Fix.** An import names the version that it has compared, and the owner stores no fingerprint for a later one. An export leaves a time alone that was right and has changed since. The next job then copies the file. An export can still miss a write that falls between its own `fstat` and `utimensat`, since a local disk has no conditional change.

**Cost.** One number in a request, and no call. That was reasoned, and not measured.

**Tests.** `transfer.TestAnImportDoesNotVouchForAWriteThatFollowsItsComparison`, and `TestAnExportDoesNotVouchForAWriteThatFollowsItsComparison`.
