# Leads on locks, the keeper and the Go client

Each was a suspicion or an admitted exception of release 0.2.0. Ids name files in `bugs/`.

| Lead | Verdict |
| --- | --- |
| SIGTERM ends calls before their changes are withdrawn | Real, and fixed: K13 |
| A change that is replayed after three panics is not withdrawn | Real, and fixed: K17 |
| Locks and write-backs have no receipt | Real, and fixed: K16 |
| A fenced replay meets a nil tenure | Real by reading, and fixed with L12 |
| A mount that is killed with its keeper ends its calls early | Fixed [under systemd](systemd-store.md), and otherwise open: K14. Resetting the dead process's connections would drop only the bytes that have not left the machine, and not those in a node's socket |
| A change fails with EIO after a cut of ten minutes | Fixed: K6. The bound is now the day for which a silent client's open files are kept |
| A rival can break the lock of a living mount that is silent for 10 s | It stays. No cluster can tell that from a dead one, and the holder is fenced: L1, L20, L25 |
| A closed lock counts as held if its mount takes 1 s to catch up | Real, and fixed: L16 and L33. It stays only for a holder that is silent |
| A write lease ends only after 4 s of silence | Fixed: it ends after 3 s |
| A mount whose two processes are killed may not exit until `umount -f` | It stays. The kernel's wait takes no signal, and no process is left to answer |
| SIGTERM under a bind of one of the mount's own folders leaves a dead mount | Ruled out as a bug. A bind is not the mount's to take away, and a dead mount fails every call where a bare folder would take frames |
| The last `munmap` can free a `flock` before stores that were kept through a cut have landed | By reading, a rival's read still recalls the write lease, and so gets them. If a second cut loses them, the job has closed its descriptor, which is U2 |
| A paused mount's waiters delay a free lock | Real, and fixed: L22 |
| An owner's thread could stop between the check of a deadline and the revocation | Not modelled. It needs one thread to stand still for seconds under the shard's lock while the others run |
| After a failed write-back the kernel skips FLUSH (`fuse_flush`), so a dead child's `fcntl` lock stays while its parent has the file open | Not reproduced. By reading, a cut gives the kernel no error, since those write-backs are kept and answered at once. It gets one if the lock is lost already, if the mount stops, or if the owner refuses a write-back under a lease that still runs |
| Mounts without root | Never run as another user. Root now runs the same code in the test of K19 |

## Restarts and crashes at size
One mount had 10,000 files open, 1,000 of them locked and 500 removed, and 50 dirty mappings. Its programs appended, renamed, and counted under a lock with another mount.
It went through 100 planned restarts and 100 crashes in random order, 20 of them within 2 s of a node's death. No program saw an error, every byte and lock was right on the other mount,
and the counter had each of its 26,178 steps once. The six nodes, both mounts and the load shared three processors with a compiler, and the longest call took 19.5 s. A second run, after L17 to L29 and on seven processors, also passed, with 31,765 steps and a longest call of 5.3 s.

The tests of earlier fixes (C4 to C6, K9 to K11, K13, S6) had never been seen to fail. Each was run with its fix taken out, and failed.
