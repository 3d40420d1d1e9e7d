# A55: a linked io_uring write hung for good

**Found by** a tester, a model, on real processes. 0.4.0 has it too.

**How it showed.** A thread had a linked write past the end of a file under way, and appended the same bytes with `RWF_APPEND`. It then stayed in state D with the inode's lock, until SIGKILL.

**Cause.** The mount saw the append, which had ended, and took the deep sleep for a wait on the inode's lock. So it waited for the thread's next request, while the thread waited for this one.

**Fix.** A thread that stays deep asleep for 200 looks, with no interrupt for the request, is not waiting for it in that call (`IsFollowed` in `frontend/mount/fusedev/async.go`). The request then counts as an unseen one, which never overwrites at an old end.

**Cost.** Such a write waits for those looks, which take at least 20 ms. That was reasoned, and not timed.

**Test.** `mount.TestALinkedWriteEndsBesideItsThreadsAppendOfTheSameBytes` was seen to fail without the fix.
