# U5: a lock on a folder binds only its own mount

Found by the review of the whole system, a model. **Not fixed: FUSE does not allow it, and a security hook that does has only been tried.**

## How it shows
Two workers call `flock` on one folder, and both get it.

## Cause
`flock` and `fcntl` call the file system only if the open file's operations have a `flock` or `lock` entry, and otherwise grant the lock locally. `fuse_dir_operations` in `fs/fuse/dir.c` has neither.
So no request is sent, before or after, and no flag of FUSE changes that table. We read it in several kernels, up to one that has added `setlease` there.

The only other hooks on those two calls are a security module's `file_lock` and the job's own seccomp filter. A mount cannot install the second, the first takes [a BPF program](#a-hook-on-locks), and `fanotify` has no event for locks.
An inode cannot have a file's operations and a folder's names either, since `fuse_init_inode` picks both tables by its type. So two workers' calls can each return before any code of ours has run.

## What was considered
| option | why not |
| --- | --- |
| At `opendir`, ask whether another mount's program holds the lock, and hold it here in its stead | Two jobs that both open and then lock would both win. |
| Let one mount have the folder, while the others hold the local lock against their own programs | A free lock would be refused whenever another worker merely lists the folder, and each `opendir` would be a change. |
| Watch `/proc/locks` or a trace point | Both tell afterwards, when two already hold it. |
| Hold the local lock on every open folder, so that none is ever granted | `flock` would wait for ever, also for jobs on one worker, for which it works today. |

## What was built, and taken out again
A mount that stands guard: at `opendir` it took the folder's lock in its own kernel, on behalf of another worker that had the folder open. Only one of two workers then won. But a job that asked alone, while nobody held the lock, got EWOULDBLOCK.
A log of all requests showed none during three calls of `flock`.

That is the proof, within FUSE. Let two workers have a folder open. Whether each would be granted the lock is settled before either calls. If both would, two can hold it. If one would not, it is refused a free lock.

## A hook on locks
We had held that no hook could be installed, which was wrong. Debian's Linux 6.12 has BPF among its security modules. There we put a sleepable program on `file_lock`, which called `bpf_get_file_xattr` for a folder of a bare FUSE server.

- Each `flock`, each unlock and each `F_SETLK` reached the server as a GETXATTR, before the kernel had granted anything.
- The caller waited while the server held its answer for 2 s, and got the server's EAGAIN when it refused.
- The caller's entry in `/proc` gave the descriptor, the kind of lock and `LOCK_NB`. The close came as RELEASEDIR.

So a fix is possible as root on such a kernel, and would mend [N18](N18-a-twin-splits-a-moved-folder.md) too. It has not been built. It still needs these parts:

- The request names no handle, so the mount must learn which open of the folder the descriptor is.
- Open folders need what open files have: locks that pass to a successor, and a wait for a queued release before a rival is refused.
- The kernel loads such a program only under a licence that is compatible with the GPL.
- The program runs for every lock on the machine, so its tests need a virtual machine of their own.

## The way round
Lock a file in the folder.

## Test
`TestALockOnAFolderBindsOtherMounts`, which is expected to fail.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. NFS granted both locks too. The one fix is a BPF program, which was turned down.
