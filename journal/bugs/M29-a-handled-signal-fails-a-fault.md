# A handled SIGTERM turned a waiting write from a mapping into EFAULT

**Found by** the tester of the mount, a model.

**How it showed.** A job that handled SIGTERM wrote a page of an `MADV_RANDOM` mapping to a local file during a cut. A second after the signal the write failed with EFAULT.

**Cause.** As in [M17](M17-msync-gives-eintr.md), a stuck read gives way to such a signal. Without read-ahead the faulting thread itself waits for the fill, so that counted as its read. The kernel makes EFAULT of any error for a fault within a call.

**Fix.** A fill gives way only to a signal that ends the job.

**Test.** `mount.TestAFaultOutlastsASignalThatIsHandled`, seen to fail without the fix.

**Cost.** A handler runs only once such a fault, or a `sendfile` without read-ahead, is over, as on a local disk.
