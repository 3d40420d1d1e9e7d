# Appends stalled while their log was sent and another worker kept emptying it

**Found by** the tester who tried to break the fixes for data and mappings, a model.

**How it showed.** 64 jobs appended on the worker that ran `sendfile`, and another worker truncated the log every 10 ms. The slowest append took 12.5 s, and 0.7 s with `pread` in place of `sendfile`. Nothing was lost, and there was no fault.

**Cause.** A circle of waits, which only a limit of 500 ms broke, once for each appender. A short fill keeps its page locked until the kernel's size has been lowered. That waited for proof that the last append's reply had landed, since a late one would raise the size again. The proof was to get the inode's lock. But that had passed to the next append, which was waiting for the page.

**Fix.** The mount also watches the thread that its reply has woken (`followCaller` in `frontend/mount/changes.go`). Once that has run and slept again, the size may be lowered. In 25 s the load made 11,405 calls, the slowest in 1.2 s; before, it failed in 2 runs of 2.

**What failed first.** Letting the revocation give way to the fill only moved the wait into the lowering: 985 calls, the slowest in 15 s. To answer the fill sooner would pad copies with zeros.

**What remains.** The thread must be one that the mount can see, in a call of one request. Other appenders keep the old waits.

**Test.** `mount.TestAppendsGoOnWhileTheirLogIsSentAndEmptied`, which needs half a minute of a quiet machine, and so runs only with `SHOAL_COSTLY_TESTS=1`.

**Cost.** Looks in `/proc` for a landing that has had no proof after 5 ms.
