# A later job's stores were lost beside a descriptor that had lost its lock

**Found by** a tester of the fixes to the salvage, a model.

**How it showed.** The old holder kept an `O_RDWR` descriptor. A new job mapped the file shared, a reader touched a page, and the new job stored to it. The store was thrown away, with no error if that job had closed its descriptor.

**Cause.** [L11](L11-lost-lock-fails-other-jobs.md) fills pages under a read lease until a descriptor that could store asks for one. A store to a page that is there asks nothing, and its write-back then has no lease.

**Fix.** Such fills are made only while every descriptor that could store is fenced. Opening another drops the pages.

**Test.** `mount.TestALaterJobGetsNoPageWhoseStoresWouldBeLost`.

**Cost.** While both descriptors are open, every mapping of the file on that worker gets SIGBUS, and `sendfile` gives EIO, as a tester of the fix, a model, showed. That is listed as L25.
