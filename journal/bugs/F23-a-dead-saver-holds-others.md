# F23: a dead worker with `--save-on-close` holds others for 10 s or more (open)

**Found by** a tester, a model.

**How it shows.** A mount with `--save-on-close` was frozen while it wrote 16 files. Another worker's appends to those waited for 9.8 s, and for up to 17 s if a node was drained 7 s into the wait. With 0.4.0 they waited for 2.9 s.

**Cause.** The fix of [F2](F2-a-detour-outlasts-a-write-lease.md) lets a lease for unsaved writes last 10 s. Each new owner starts that time afresh, even after a clean handoff.

**Why it is open.** A shorter lease brings back F2, which lost writes. A handoff could carry the time that has passed, which would remove the longer wait. There was no time to try that.

**Test.** `fsclient.TestADeadWorkerWithUnsavedWritesHoldsOthersOnlyBriefly`, marked as expected to fail. It shows the 10 s, and has no drain.
