# After a salvage, an idle old descriptor gave other jobs SIGBUS

**Found by** the tester of the operator's tools, a model.

**How it showed.** One process had a flushed file open `O_RDWR` from before a salvage. New jobs on its worker got SIGBUS from read-only mappings of the file, and EIO from `sendfile`.

**Cause.** [O5](O5-frame-with-a-hole-after-a-salvage.md). Beside a descriptor that could store, each fill needs the write lease, which is refused in that descriptor's name.

**Fix.** After such a refusal the mount asks which descriptors are from before the salvage, and treats them as it does one that has lost its lock ([L11](L11-lost-lock-fails-other-jobs.md)). Fills then go under a read lease.

**Test.** `mount.TestAMountGoesBackWithASalvage`.

**Cost.** As for L11, other jobs' mappings still fail once an `O_RDWR` descriptor has asked for a page, or after a restart of the serving process, until the old descriptor is closed. The README has that with L25.

**Passed over.** Leaving out of the lease the descriptors that have asked for no page. One can store to a page that another job has filled, and its frame would be mixed with no error.
