# F43: a file that an eviction had left short could be published

**Found by** a tester, a model, on real processes. It was a gap in the fix of X9.

**How it showed.** A worker with `--save-on-close` was evicted while it wrote, and let back in. Another worker then renamed the short file over a whole one.

**Cause.** The client told the owner of its lost write once, and the eviction refused that too. The refund of a scratch file and the news of a close were dropped in the same way.

**Fix.** All three are repeated every 2 s while the nodes shut the client out. The loss is also told before any other call to that shard, and is kept in the mount's ledger until then.

**The first fix** only repeated it, and let the lease lapse. A second tester, a model, showed three faults. A job that ran again within those 2 s had its whole file marked, which was new. A restart of the mount forgot the loss. And the worker could not rename a file that another had rewritten, since it had been unable to ask for the short version. It now goes by the version of its last saved write.

**Cost.** From the code: a goroutine for each such file during an eviction, and a look at an empty table in each call. Others can still rename the file for 2 s after the undo. That is what is left of X9.

**Test.** In `fsclient`, `TestAFileThatAnEvictionLeftShortCannotBePublishedAfterIt` and `TestAScratchFileThatIsClosedInAnEvictionIsRefundedAfterIt`, both seen to fail without the fix. So were `TestAFileThatIsRewrittenJustAfterAnEvictionCanBePublished` and `mount.TestASuccessorTellsOfTheWritesThatAnEvictionHasLost`. So was `client.TestAFileThatIsClosedInAnEvictionDoesNotCountAsLeftOpen`, for the news of a close. Both finders' scripts pass.

A third tester, a model, unmounted the worker just after the undo, which dropped the loss. A client now tells of it as it ends, which `TestAClientThatEndsJustAfterAnEvictionTellsOfItsLostWrite` shows. A mount that ends while it is still evicted cannot.
That tester also crashed the mount early in the eviction. Its successor knew no level, and so owed nothing, while it trusted the owner's mark. It now owes the loss whatever the level, and looks at that only when it tells. `mount.TestASuccessorThatIsShutOutFromItsStartTellsOfLostWrites` failed without that.
