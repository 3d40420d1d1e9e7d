# A backup to a MinIO with a full disk never ended

**Found by** a tester, a model.

**How it showed.** MinIO answers 500 `InternalError`, with `no space left on device`, if its disk fills during a PUT. A backup or a restore repeated that PUT for ever.

**Cause.** The fix of [G5](G5-a-backup-to-a-full-store-never-ends.md) took every 500 for a passing fault.

**Fix.** Those words now mean a full store. And a command ends, in the store's words, once [one request has met a fault at each try for two minutes](../store-refusals.md#which-answers-are-final). Nodes wait as before. `shoal flush` and `shoal stop` wait with them, and now print why: they said it only in the progress line, which a log lacks and a terminal cuts short.

**Tests.** `restore.TestAStoreThatFailsEveryTryEndsEachCommandInItsOwnWords`, `bucket.TestS3TellsAFullDiskFromOtherInternalErrors` and `cli.TestAFlushThatIsHeldUpSaysWhyOnceAMinute`, each seen to fail without its fix.
