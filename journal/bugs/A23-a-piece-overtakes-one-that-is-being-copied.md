# The last piece of an asynchronous append could overtake the one before it

**Found by** the authors, models, when a test that had seemed only too slow failed in 0.3 s.

**How it showed.** Of about 900 AIO appends of 4 MiB and 100 bytes on crowded processors, one had its last 100 bytes before its fourth MiB. There was no fault and no error.

**Cause.** A piece first waits for the requests that the kernel has handed over before it ([A2](A2-asynchronous-append-is-scrambled.md)). It took a worker that was asleep in `read` for one that had no request. But a worker also sleeps there while the kernel copies 1 MiB into a fresh buffer. A trace showed the order of the pieces; that it was this sleep is by reading.

**Fix.** Only a sleep that a signal would end counts (`SleepsInRead` in `frontend/mount/thread/call.go`). A page fault's does not.

**Wrong guess.** The test's first failures were all put down to the 3 s after which a long append gives way. The test now tells the two apart.

**Test.** `thread.TestAReadThatIsHeldUpDoesNotWaitForSomethingToCome`, and `mount.TestAppendsOfEveryKindStayWhole`.

**Cost.** One more look in `/proc` for each idle worker, at each asynchronous or unseen append. It was not timed.
