# `close` confirmed stores that were then lost

**Found by** the review of the code, a model.

**How it showed.** On a cut-off mount `munmap` and `close` returned 0, another mount read the file, and the stores were gone.

**Cause.** A lapsing mount answers write-backs early, and only `fsync` waited for them.

**Fix.** FLUSH waits for them too, and fails if they are refused.

**Test.** `mount.TestCloseConfirmsNoLostStore`.

**Cost.** Such a `close` waits out the cut.
