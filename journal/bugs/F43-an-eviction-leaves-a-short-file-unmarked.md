# F43: a file that an eviction had left short could be published

**Found by** a tester, a model, on real processes. It was a gap in the fix of X9.

**How it showed.** A worker with `--save-on-close` was evicted while it wrote, and let back in. Another worker then renamed the short file over a whole one.

**Cause.** The client told the owner of its lost write once, and the eviction refused that too. The refund of a scratch file and the news of a close were dropped in the same way.

**Fix.** All three are repeated every 2 s while the nodes shut the client out. The lease is left to lapse, since a release that came first would say that nothing was lost.

**Cost.** From the code: a goroutine for each such file during an eviction. Others can still rename the file for 2 s after the undo, or if the mount restarts before then. That is what is left of X9.

**Test.** In `fsclient`, `TestAFileThatAnEvictionLeftShortCannotBePublishedAfterIt` and `TestAScratchFileThatIsClosedInAnEvictionIsRefundedAfterIt`, both seen to fail without the fix. The news of a close has no test. The finder's script passes.
