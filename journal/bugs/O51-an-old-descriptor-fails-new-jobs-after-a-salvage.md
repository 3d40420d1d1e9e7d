# After a salvage, an idle old descriptor gives other jobs SIGBUS (open)

**Found by** the tester of the operator's tools, a model.

**How it showed.** One process had a flushed file open `O_RDWR` from before a salvage. New jobs on its worker got SIGBUS from read-only mappings of the file, and EIO from `sendfile`, until it was closed.

**Cause.** [O5](O5-frame-with-a-hole-after-a-salvage.md). Beside a descriptor that could store, each fill needs the write lease, which is refused in that descriptor's name.

**Fix.** None. One was built and undone: it treated such a descriptor as one that has lost its lock ([L11](L11-lost-lock-fails-other-jobs.md)), so that fills went under a read lease. Another tester, a model, then showed [lost stores](L35-a-later-jobs-stores-are-lost-beside-a-lost-lock.md), and that a reader's mapping showed a store of the old descriptor which never landed. SIGBUS is better than either.

**Passed over.** Leaving out of the lease the descriptors that have asked for no page. One can store to a page that another job has filled, and its frame would be mixed with no error.

**A second design, built and not kept.** Ask for the lease only in the name of descriptors under which this mount has changed the file, or has held the write lease. The marked test passed. But a job that wrote a header through one descriptor, and had opened another to map the rest, then got a frame with no header and no error. Today it gets SIGBUS. A second inode for later jobs, with pages of its own, was not tried: the write lease, the size and the record for a successor all assume one for each file.

**Test.** `mount.TestAnIdleDescriptorFromBeforeASalvageBindsNoLaterJob` fails, and runs on request.

**By default** what remains cannot happen, since [writable shared mappings are refused](../mappings.md). It needs `--writable-mappings`, which its test gives.
