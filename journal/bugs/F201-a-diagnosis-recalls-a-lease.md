# F201: a mount's own diagnosis cost it its unsaved writes

**Fixed.** Found by a tester, a model, whose checker saw a loss on a file that no other worker had opened.

**How it showed.** A worker with `--save-on-close` was cut off for 6 s while a job waited in `close`. In 7 of 30 files the returned writes were lost. The log blamed another client, and called a sound node unreachable.

**Cause.** The log line "calls are waiting" asks the owner for the inode. That request named no client, so the owner recalled the asker's own lease, and broke it while the worker was silent.

**Fix.** The request says that no program waits for it, as those of [F50](F50-fetching-ahead-ends-a-writers-lease.md) do. It costs nothing. The loss then showed in none of 60 files.

Every other request that can reach `owner.recall` was read for the same mistake. Three more recalled a lease for nothing, and no longer do:
a mount's question for the version of a file that has lost a write, `shoal warm`, and `fsck`'s repair of the marks for publishing. Warming now loads what is saved of such a file.
One request in the background still recalls: a mount that has been cut off takes its leases on open files again. Its kernel would otherwise show an old size or old pages, so a program does depend on it.

`TestAClientsOwnInquiriesCostNoWriterItsLease` and `TestWarmingRecallsNoWriteLease` show it.
