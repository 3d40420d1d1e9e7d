# A57: after a remount, an asynchronous write was appended

**Found by** a tester, a model, on real processes. 0.4.0 has it too.

**How it showed.** A thread wrote a record at an offset by AIO or a linked io_uring write, and meanwhile appended the same bytes with `RWF_APPEND`. The serving process was restarted or crashed. The write was confirmed, but its bytes were at the end of the file.

**Cause.** A thread that waits for a reply sleeps deeply once it has had a signal, and the kernel may have told only a predecessor of that signal. So a successor took any deep sleep for such a wait, and gave the replayed request the flag of its thread's call. But the thread was waiting for the inode's lock, or for its linked write. The fix of [A55](A55-a-linked-write-hangs.md) had left replayed requests out.

**Fix.** The mount asks the kernel whether that very request has been interrupted (`askForInterrupt` in `frontend/mount/fusedev/replay.go`). A replayed request is now judged like any other.

**Cost.** One system call for a request whose thread has stayed deep asleep. That was reasoned, and not timed.

**Test.** `mount.TestAReplayedAsynchronousWriteIsNotTakenForItsThreadsAppend` was seen to fail without the fix.
