# H33: Ganesha does not let an owner open a read-only file again for writing

**Open.**

**Found by** a developer, a model, while testing the fix of [F22](F22-a-gateways-restart-publishes-a-file.md).

**How it shows.** A client creates a file of mode 0444, and writes a part of it. Ganesha 4.3 restarts. The client's new open for writing gets `NFS4ERR_ACCESS`, though its user owns the file.

**Cause.** Ganesha lets an owner write to a read-only file, but judges a new open by the file's mode. The shipped settings have `Graceless = true`, so the client cannot reclaim its old open either.

**What was tried.** No fix was tried. A grace period is not a safe one, since a client would get back a lock that a worker may have used meanwhile. Newer releases of Ganesha were not tested.

**Test.** `packaging.TestGaneshaLetsAnOwnerReopenAReadOnlyCopyAfterARestart` is marked as expected to fail. It uses the real server, and the tests' own client of NFS 4.0.
