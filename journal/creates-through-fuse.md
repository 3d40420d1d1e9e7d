# Creates through FUSE

## The problem
A Go client created, wrote and renamed 10,500 files a second where one mount did 950, and four mounts in one directory did
846. A trace of one file, by one thread, showed 14 requests and 3.7 ms:

| step | requests | of them at the owner | under the directory's lock |
| --- | --- | --- | --- |
| open | GETATTR twice, LOOKUP, CREATE, GETATTR | a look-up, a commit | all but the first and the last |
| write, fsync, close | WRITE, FLUSH, RELEASE | a commit | none |
| rename | GETATTR twice, LOOKUP twice, GETATTR twice, RENAME | two look-ups, a commit | the last five |

A commit took 0.7 ms, a look-up 0.19 ms, and a request about 45 µs on top. Reading `/proc` was half of a GETATTR's 30 µs.
There was no FSYNC, no bounce and no revocation. A frame's `write` is one request and one commit, with nothing to remove.

## Built (`c85bd02`)
Only the third of these is kept: see [Taken out again](#taken-out-again).

- **CREATE is answered before its commit** (`frontend/mount/create.go`). The kernel then lets go of the directory, and still checks
  permission on the new inode: `may_open` calls `fuse_permission`, which sends GETATTR for attributes that have no timeout. The
  caller waits there, and an error in that reply fails the open. A name that another mount took first gives ESTALE, so the kernel
  looks it up and opens it. Only `open` and `openat` are known to do all this, so any other caller waits in CREATE.
- **The three look-ups are presumed** (in `mount/presume.go`, which is gone): the owner decides the change by name anyway. The hard part is to know that a
  look-up is of a path's last component, which FUSE does not say. Comparing names is not enough, since `link/new` may pass through
  `new`. So the mount reads the path from the caller's memory and follows it through the directories that the kernel has. A path
  through a link, `..` or another mount point gets a true answer. This assumes that the mount point is no symbolic link to a place inside
  the tree in the caller's namespace.
- **`/proc/PID/syscall` stays open** for recent callers.

What they cost: inotify reports a create before its commit, and also one that fails. An exclusive create of a taken name is a commit and
not a look-up, so one such failure stops presuming in that directory for 2 s.

Three alternated runs of each on a 32-core virtual machine with Linux 7.3, with the commands of [the page of benchmarks](../docs/internals/benchmarks.md).
Both sides have the same servers. Other tenants slowed the second pair.

| | before | after |
| --- | --- | --- |
| `create`, ms | 4.3, 6.1, 6.1 | 4.6, 5.6, 4.5 |
| `create-own`, a second | 5,092, 5,020, 4,434 | 6,099, 3,565, 7,062 |
| `create-shared`, a second | 878, 695, 700 | 1,430, 1,152, 1,384 |

The lone thread saves three look-ups, about 0.5 ms, which is less than the commits vary.

## Taken out again
The first two gave answers that a local disk does not give. Each case was run on real mounts, before and after `c85bd02`:

| case | before | after |
| --- | --- | --- |
| an `O_EXCL` open of a name that another mount has made | EEXIST, no event | EEXIST, and `IN_CREATE`, `IN_OPEN` and `IN_CLOSE_WRITE` |
| the same through a read-only bind mount | EEXIST | EROFS |
| an `O_EXCL` open of `x/x`, with `x` bound over its parent | creates the file | ENOENT |

- **The early answer.** The kernel raises its events once CREATE is answered, and the mount cannot hold them back. A watcher hears of
  a name that other mounts do not have yet. Worse, it hears that a file is written and closed while another mount may still be
  writing it. Taking this for a cost that a note could cover was wrong.
- **The presumed look-ups.** The text of a path does not say which mounts it crosses, so the claim above about mount points was false.
  A presumption can land on a middle component, or leave the kernel a reason to refuse. A sure check would have to follow the caller's
  root and mount table for each call.

So the gain in `create-shared` is given up. `TestAFailedCreateRaisesNoEvent` and `TestCreatesThroughBindMounts` hold the three cases.

## Not kept
**Spinning** for 60 µs before a worker sleeps, one worker at a time (`085aa64`). On a machine with a load average of 30 it seemed to
take `first-stat` from 254 to 171 µs. On a quiet one it lost, in three alternated runs of each:

| | sleeping | spinning | the mounts' CPU |
| --- | --- | --- | --- |
| `create`, ms | 3.3, 3.4, 3.6 | 3.6, 4.6, 5.3 | +20% |
| `first-stat`, µs | 111, 118, 127 | 138, 170, 203 | +29% |
| `open-read`, µs | 43, 50, 63 | 68, 79, 102 | +57% |
| `create-shared`, a second | 1,410, 1,687, 1,695 | 1,296, 1,589, 1,620 | +16% |

One worker must always wait in `read`, so the kernel wakes a sleeper for each request whether or not another spins.

**FUSE over io_uring** was not built, because it could not be measured. The test machine's kernel has it, but `fuse.enable_uring` is off,
and that setting is the whole machine's. The guard against late replies would also need another design: it relies on `writev` taking
the header from several places, and a ring entry's header is one buffer.

| reasoned only | why not |
| --- | --- |
| leases on the new name, granted by the create | The rename would have to revoke them, and they say nothing of the other two names. |
| looking the names up early, during the path walk | The mount cannot tell one call's second request from the next call's first, so an answer could predate its call. |
| no FLUSH for writers | It saves one request, but an `fcntl` lock would outlive `close`. |
| checking permissions in the mount | It saves the GETATTRs, but the kernel would walk cached names without any check. |
| a timeout for a directory's mode but not its times | A reply makes all attributes valid at once. |

## The limit
No request follows RENAME, so its commit stays under the lock, as that of CREATE does. One mount therefore makes one change to a directory for each
commit, and under this load a commit takes 1.1 to 1.9 ms. A lone thread waits for three commits and 13 requests.
