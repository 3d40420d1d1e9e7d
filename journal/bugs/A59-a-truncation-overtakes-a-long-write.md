# The kernel's size lags behind a truncation that overtakes a long write

**Found by** a tester of long writes, a model.

**How it showed.** One worker wrote 8 MiB in one call, at idle priority. Another truncated the file to 5 bytes as soon as it saw them all. After both calls had returned, `FIONREAD` on the first briefly gave the old size. It took no fault, and release 0.5.0 does the same.

**Cause.** The kernel raises its size as a write returns, and nothing can come between that and the caller's next call. So only the truncation can wait, and there were two ways in which it did not.

1. The write had been answered, and its caller was slow. The revocation waited only 500 ms for that.
2. The writer's mount heard of the truncation before it had the write's answer, as it does whenever a third mount is slow to confirm. The revocation then saw nothing to wait for. This needs no long write, and `fallocate` and `copy_file_range` had it too.

**Fix** (`mount/truncationraces.go`). The revocation waits for both, for up to half a lease in all.

| Option for the second | Verdict |
| --- | --- |
| Wait for every unanswered change that reaches past the new size. | One that comes after the announced change is answered only once that is confirmed. Two appenders would wait for each other. |
| Ask again until the change shows. | Each append to a shared log would cost the other appenders more round trips. |
| **The request for the lease says that a change is unanswered, and the owner looks among that client's stored answers.** | It needs no more messages and no more state, and holds through a failover. An owner of 0.5.0 ignores it. |

**Cost.** Two pairs of mounts each truncated and wrote two files for 90 s, on three cores. The median truncation took 46 to 53 ms without the wait, and 47 with it. One of 3,369 took over 1 s without it, and five of 3,555 with it, the longest 2.0 s.
That was not traced. By reading, a write that lands between two truncations makes the first one's revocation wait out its limit, since the write's answer waits for that revocation.

**A third way.** `TestTheKernelsSizeIsRightAfterALongWriteThatATruncationHasOvertaken` later failed in 7 of about 70 runs on crowded cores, some of them with a truncation of only 0.5 s.
A trace of three showed that the revocation had given up on the lowering itself, after 250 ms. That limit is for a lowering that needs a lease on the pages, whose holder may be waiting for the revocation.
A file without pages needs none, so the revocation now waits for it within the same half lease. Its longest wait is as before. `TestATruncationWaitsForAMountThatIsSlowToLowerItsKernelsSize` stages it.

**What remains** is what [posix.md](../../docs/reference/posix.md#what-the-kernel-makes-impossible) says of faults: a writer or a third mount that stalls for over 1.5 s, or a long write whose next request fails after the truncation. A revocation that waited longer would lose its mount's leases.

**Tests.** `mount.TestATruncationWaitsForAnUnansweredChangeThatItOvertakes` and `TestATruncationWaitsForASlowCallerThatItOvertakes` stage the two ways.
