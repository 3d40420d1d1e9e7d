# V209: reads on a mount wait behind its own create or rename

**Open.** Found by a tester on 95 machines, a model. The other half of V209, the leases of closed clients, [is fixed](V204-dead-clients-cost-every-shard.md).

**How it shows.** With full journals, the room for small changes ran out for 16 s. Reads on mounts, which there included listings, waited as long. Those of Go clients did not.

**Cause.** The kernel holds a folder's lock for as long as a create or a rename in it takes. A listing needs that lock (`iterate_dir` in `fs/readdir.c`), and so does the look-up of a name that the kernel does not have (`lookup_slow` in `fs/namei.c`).
The mount never hears of those calls. We filled the journals, and had 201 writes, a create and a rename wait on one mount:

| On that mount | Waits |
| --- | --- |
| Listing a folder of the create or the rename, or opening a name in it for the first time | yes |
| Opening and reading a name in it that the kernel has | no |
| The same three calls in another folder | no |
| Reading a file to which a write waits | no |
| Any of these on another mount | no |

**No fix was built.** The lock is freed only by an answer. The mount could answer ESTALE and hold up the kernel's second try during its walk, outside the lock. But the kernel tries again only once, and a call
relative to an open folder has no walk. The program would then see an error where it is promised a wait.

**Test.** `mount.TestReadsGoOnBesideChangesThatWaitForRoom`, on request.
