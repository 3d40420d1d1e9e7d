# A kill, a cut or a restart came between the pieces of a write

**Found by** the tester of the fixes for data and mappings, a model.

**How it showed.** 21 kills of 30 left two versions from one unaligned `pwrite` of 1 MiB. A cut of 4.5 s, or a restart of the mount, put other workers' records inside such an append. `stat` showed sizes in the middle of one.

**Cause.** The first fix of [A8](A8-vectored-calls-tear.md) held the write lease through the call, but each piece was still a change of its own.

**Fix.** The mount reads the whole call from the caller's memory at its first request, and makes one change of it (`ahead.go`). The later requests are only answered, and the ledger tells a successor which they are. It does not do so if `ulimit -f` may have shortened the call. A longer append keeps the lease, and a successor holds an adopted one until it has had the inode's lock.

**What failed first.** This had been passed over, for fear that a successor would append the later pieces twice.

**Test.** `mount.TestASplitAppendIsOneChangeThroughACrash`, `mount.TestALongAppendStaysWholeThroughACrash`.

**Cost.** One more copy of the bytes, and three commits fewer.
