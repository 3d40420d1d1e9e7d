# `msync` gave EINTR for a signal that the program handled

**Found by** the review of the code, a model, as a lead. A test then showed it.

**How it showed.** A job that handled SIGTERM was in `msync` during a cut, and got EINTR a second after the signal. A local disk never gives that, so the job took its stores for lost, though they were saved later.

**Cause.** FSYNC counted as a read, and a stuck read gives way to such a signal.

**Fix.** It counts as a change, which gives way only to a signal that ends the job.

**Test.** `mount.TestASyncOutlastsASignalThatIsHandled`.

**Cost.** A handler runs only once the `msync` or `fsync` is over, as on a local disk.
