# H33: Ganesha does not let an owner open a read-only file again for writing

**Open.**

**Found by** a developer, a model, while testing the fix of [F22](F22-a-gateways-restart-publishes-a-file.md).

**How it shows.** A client creates a file of mode 0444, and writes a part of it. Ganesha 4.3 restarts. The client's new open for writing gets `NFS4ERR_ACCESS`, though its user owns the file.

**Cause.** Ganesha lets an owner write to a read-only file, but judges a new open by the file's mode. The shipped settings have `Graceless = true`, so the client cannot reclaim its old open either.

**What was tried.** With a grace period, the client of Ganesha 4.3 got its open back. But it also got a lock that a worker had held meanwhile, and no new open was served during that period. So that trades an error for lost writes.
The mount cannot refuse just those locks, since it does not see the period end. Ganesha 15.13 fails the test in the same way. By its `check_open_permission`, it spares an owner only in a reclaim or an exclusive create, and consults no setting.
The mount could show Ganesha a write permission that the file lacks. That was not built, since every client would see that mode too.

**Test.** `packaging.TestGaneshaLetsAnOwnerReopenAReadOnlyCopyAfterARestart` is marked as expected to fail. It uses the real server, and the tests' own client of NFS 4.0.
