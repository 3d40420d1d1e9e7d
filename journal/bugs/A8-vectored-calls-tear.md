# A vectored call of over 256 parts was torn

**Found by** the review of the design, a model.

**How it showed.** Readers saw mixed versions of a 3,000-byte `pwritev`, 3,307 times in one run, and `preadv` mixed whole writes.

**Cause.** A request holds 256 pages, and each part takes at least one. An unaligned call of 1 MiB is split too.

**Fix.** A split write is made whole at its first request ([A16](A16-split-write-is-half-made.md)). Where that cannot be, an append holds the write lease until the inode's lock has passed on, and this mount's own reads wait for it. A split read is served from one version, taken at its first request ([whole-calls.md](../whole-calls.md)).

**What failed first.** The lease keeps out only other mounts, so at first a reader on the writer's own mount could still tear.

**Test.** `mount.TestACallThatTheKernelSplitsIsOneStep`.

**Cost.** A write that holds the lease takes two commits more. Each read of 256 bytes to just under 1 MiB takes a look in `/proc`. Not measured.
