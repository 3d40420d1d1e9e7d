# Leads and exceptions of names and permissions

Each was suspected by a tester, or admitted in the manual.

| what | verdict |
| --- | --- |
| Contended renames between two folders once stalled on all mounts for 12 s | Real, with no fault, and fixed: [N23](bugs/N23-contested-renames-starve.md). The run that showed it did not stall again even before the fix, so the simulator had to stage it. |
| Churn of folders once stalled for 5 s | Real, and 18 s with more jobs: [N28](bugs/N28-a-rename-waits-for-the-move-that-it-blocks.md). The same load found [N24](bugs/N24-a-move-overtakes-a-mkdir.md). |
| A hard-linked file whose rename crosses shards may have two winners | Ruled out. A rename that finds one inode under both names, with a fact from another shard, confirms both in a transaction before it says so. An intent holds readers of the old name back until the new one shows, so a mount cannot see both either. `TestRacingRenamesOfALinkedFileHaveOneWinner` and `TestOnlyOneWorkerClaimsATask` try it. |
| Set-id bits outlived three kinds of change | Fixed: [S12](bugs/S12-set-id-bits-survive.md). |
| A caller that stalls, or a suspended machine, can see a stale name or attribute | Fixed for names ([N2](bugs/N2-starved-caller-keeps-a-name.md)), and for attributes while the lease lasts. The rest is the known issue [N26](bugs/N26-a-late-caller-keeps-attributes.md). |
| After another mount's move, `..` and `getcwd` can be old, and mounts below the folder can be detached | `..` is fixed ([N3](bugs/N3-dot-dot-is-wrong.md)). The others are the known issues [N25](bugs/N25-getcwd-lags.md) and [U7](bugs/U7-a-walk-detaches-mounts.md). |
| Two mounts can both win the rename of a special file; a handle or an `O_PATH` descriptor can be stale | The first is fixed ([N5](bugs/N5-two-winners-for-a-fifo.md)). The second is left only for a caller whose system call the mount cannot read, and belongs to [N7](bugs/N7-errors-in-a-pid-namespace.md). |
| A folder that is still named may end a rename's wait for those above it | Real, and fixed: [N34](bugs/N34-a-move-below-an-unsettled-folder-is-refused.md). |
| A rename that must fail may give another error than ENOENT | No bug, since POSIX allows any error that applies. A legal rename can be refused too, which is the known issue [N27](bugs/N27-a-rename-judges-two-moments.md). |
| Servers no longer checked changes against the user | Fixed: they do again ([permissions](permissions.md)). |
| A change to a name may wait 650 ms or 1.65 s for another mount's kernel | Gone with the timeouts on names. Only a busy folder's name waits, for 120 ms. |
| `close` waits out an outage if its process has an `fcntl` lock | No bug. The lock must be free when `close` returns, and calls wait in an outage. |
| Deadlocks of locks are not detected, `fallocate` reserves nothing, a FIFO connects one mount, and there are no ACLs, quotas or access times | Features that are absent, and that [the manual](../docs/reference/posix.md) does not promise. No answer about data or names is wrong for them, and an ACL is refused, never half kept. |
| `TestGetcwdFollowsAnotherMountsMoveAtOnce` failed once at that load | Not kept names. It passed 60 runs beside those loops, but fails if its mount is stopped again and again for up to 1.5 s. A trace showed the shard's lease running down to nothing, after which a prompt rename waits for nobody. That is [N25](bugs/N25-getcwd-lags.md)'s mount that is cut off. The search found a case that needs no load, which is fixed there. |
| A look-up by overlayfs or nfsd at a shut gate may get ESTALE | Real for overlayfs, and fixed. Its listing looks whiteouts up, took the error for "no whiteout", and showed a removed file (`TestAnOverlayShowsNoRemovedFileAtAGate`). The innermost function of the caller's stack now decides, and each look-up that has no lock waits. A caller that does have the folder's lock, as nfsd's changes do in older kernels, is still sent back if a kept name has become false and the lock has been busy for a second. It could only be let go on with a wrong answer, and nfsd was not at hand to try. |
