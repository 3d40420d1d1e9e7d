# Where the kernel limits a mount

[The POSIX page](../docs/reference/posix.md#what-the-kernel-makes-impossible) lists what programs can meet. This file has each limit's exact conditions as of 0.6.0, and its cause in Linux's source.
[Names](names.md), [permissions](permissions.md), [the kernel's caches](kernel-caches.md) and [direct reads](direct-reads.md) have the designs that were tried against them.

## What the kernel decides alone

**Mappings.** What is said of stores needs `--writable-mappings`. What is said of the kernel's size does not affect the mappings of root's mount on Linux 6.9 or later, unless it has that flag.

- The kernel pins a direct read's buffer (`fuse_get_user_pages` in `fs/fuse/file.c`), and drops pinned pages like any others (`invalidate_inode_pages2_range` in `mm/truncate.c`). So a
  read into a shared mapping of a file in the tree loses its bytes if another mount uses that file meanwhile, or this one writes or maps it. The mount prevents that for
  the reads that it sees. That includes reads from another Shoal mount in the same mount namespace. It is not told of an `O_DIRECT` read from any other file system.
- `munmap` cannot fail (`fuse_vma_close` in `fs/fuse/file.c`). A program that has closed its descriptor, and calls no `msync`, is not told if its stores are lost in a cut.
- A `sendfile`, `splice` or `copy_file_range` that is under way while the file's size changes may get zeros past the old end, as on a local disk. The kernel takes the pages
  first and the size afterwards (`filemap_splice_read` in `mm/filemap.c`).
- If one mount truncates a file while another makes it grow, the first one's kernel may clear the rest of the page at the new end, and then drops it (`fuse_do_setattr` in `fs/fuse/dir.c`).
  A mapping can show those zeros in between.
- The reply to a `chmod`, `link` or truncation sets the kernel's size whenever its caller wakes, so the size cannot follow another mount's append until then. A fault past the old end can get SIGBUS
  meanwhile, and `stat` waits. A fault that may store waits too: for up to 8 s until that caller has run, or 2 s if the mount cannot see it. Beside a truncation or the mount's own writes it then
  waits only 50 ms more. After that it can get SIGBUS, or the next `msync` EIO (M20), so call `fstat` first.
- Until such a reply has landed, the size cannot be lowered either. The mount refuses the pages past the end, so a `sendfile`, `splice` or `copy_file_range` can fail with EINTR
  while its file shrinks. Repeat it, as most libraries do.
- The kernel clears a punched part of a page after the reply (`fuse_file_fallocate` in `fs/fuse/file.c`). If a cut or a caller that is starved for 3 s lets another mount write there first, a fault on that page gets SIGBUS until the punch has ended.
- A page that is present is used without a request (`filemap_map_pages` in `mm/filemap.c`). So mappings keep old bytes while both processes of a mount are frozen or dead, and the program is not.
- Dropping pages takes time, and stops at a dirty one during a truncation. A mount that is cut off may show old bytes for seconds if it lacks real-time priority, its processors are busy and it has GiB or thousands of files
  mapped. It may also if over 1,024 dirty pages wait for a truncation. The mount writes them back first, unless the truncation follows a `fallocate`, or they are stored while it waits.
- While its mount is cut off, a file's size is raised out of reach, so that a fault past the old end waits (`filemap_fault` in `mm/filemap.c`). The kernel checks an append against `ulimit -f` at that size. So if the file is also open there with `O_APPEND` or `O_WRONLY`, or has been
  appended to, it is raised by only 16 MiB, and a fault further out gets SIGBUS. After a freeze it is 8 to 16 MiB, and nothing for a mapping that was never touched. Otherwise a first append that begins just then gets SIGXFSZ under such a limit.
- After `umount -l`, a mount without root cannot reach its own files. An unseen write or truncation at a size that another mount has changed then fails with EBUSY. `sendfile` may then fail with EIO at the end of a file that has shrunk or met a failover, and a long append may be interleaved with others.
  A `chmod` or `link` that it cannot see, and that takes over 100 ms to wake, can discard a store to what another mount has just appended.

**Writes.**

- The kernel splits a call of over 1 MiB (`fuse_direct_io` in `fs/fuse/file.c`), and another mount's write can come between the pieces, unless it is a quick append.
- The kernel takes the offset after an append from its own size, before it asks (`generic_write_checks` in `fs/read_write.c`). So that is a guess if another mount appends at the same moment, or if the append
  begins during a cut, a freeze or a failover while the file is also being read on its mount. The bytes are in the right place. `FIONREAD` and a lock from `SEEK_END` ask nothing either, and can be wrong during a cut.
  All three can also lag for a moment behind another mount's truncation, if this one has had pages of the file and still has it open for reading. Lowering the size then takes a lease on those pages,
  for which the truncation waits 250 ms. It waits only 10 ms if the file is open `O_RDWR` here, or if the other mount has kept its write lease, as it does after `fallocate` or if its mapping is in use.

**Names.**

- `getcwd` asks the mount nothing (`fs/d_path.c`). Another mount's rename waits for up to 1 s until this one has followed. After two renames that cross, it gives the old path or ENOENT until then. That takes some milliseconds, or as long as a rename here waits.
  If the mount has used 64 other folders since, it may last until the program next walks a path from there.
- The kernel cannot move a folder while this mount renames between folders (`__d_unalias` in `fs/dcache.c`). `..` waits for that. A program that enters the new path just then gets a second copy of the folder, in which a
  lock on the first does not count. If another file system covers the new path, `..` gives ESTALE after 12 s.
  On a mount without root, whose user may not walk to the new path, relative paths give ESTALE until some program has walked there.
- A walk through a folder's old name, during its rename, detaches the mounts on it and below it (`d_invalidate` in `fs/dcache.c`). Bind mounts *of* the folder stay.
- The kernel takes the folder that it has looked up for dead after an `rmdir`, or a rename over it (`vfs_rmdir` in `fs/namei.c`). If another mount has put a different one there meanwhile, the call starts again.
  It can do so only once, and otherwise fails with ESTALE and changes nothing.
- The kernel looks up the two names of a rename one after the other, and decides some errors itself. If another mount changes them in between, a rename that must fail may give EEXIST, EISDIR or ENOTDIR in place of ENOENT.
  If it changes the types of both, a legal one can fail with either of the last two.
- Changes to one folder, and renames between folders, queue for locks that no signal ends (`lock_rename` in `fs/namei.c`). A job behind one that waits for the cluster outlives SIGKILL until that has ended or is killed too.
  Listings and new look-ups in the folder [wait too](bugs/V209-reads-wait-behind-a-create.md).

A mount that is not root's, or that cannot see its caller, has to guess how far a call has got. While other mounts change the same names:

- A rename can wait 1 s for each folder that has just moved, and holds up the mount's other renames. It can fail with ESTALE.
- `mkdir` can give ESTALE in place of EEXIST (`filename_create` in `fs/namei.c`).
- For a caller that it cannot see, an `open`, a file handle or an `O_PATH` descriptor can give ESTALE. That is the price of giving a rename one winner (`vfs_rename` in `fs/namei.c`).

**Permissions.** The kernel checks the owner for `fchmod`, `fchown` and `futimens` without asking (`setattr_prepare` in `fs/attr.c`). A former owner is always refused. A new one can be refused while its mount is cut off.
Through an `O_PATH` descriptor it can be until a path next goes there.

The kernel answers `access` and `chdir` itself while it has the attributes (`fuse_permission` in `fs/fuse/dir.c`). So it may tell a squashed root that it can write or list a folder which is busy or named by `.`, or use a file
that is named by a descriptor. It says yes for any folder if the mount is not root's, and for any file too if the mount cannot see the caller.

**Locks.** The kernel grants a lock on a folder without asking the mount: `fuse_dir_operations` in `fs/fuse/dir.c` has no `flock` or `lock`. To exclude
other workers, lock a file in the folder. The kernel also tells the mount of a last `close` only afterwards (`fuse_file_put` in `fs/fuse/file.c`).
So before anyone is refused for a lock, its mount is asked to catch up. The refusal waits for that, and so for any read-ahead of that file, even in a call that does not wait for the lock. Once that mount has been silent for 3 s, the lock counts as held.
While the cluster does not answer, `close` waits if its process holds an `fcntl` lock on the file, or has sent a request for one. A writer's can wait too.

**Time.** The kernel starts a cache timeout when the calling thread wakes, and does not count a suspend (`fuse_time_to_jiffies` in `fs/fuse/dir.c`). So the mount ends each timeout itself. If it stalls for over a second
together with the caller, or the machine is suspended, the attributes of a folder that is not open can outlast their lease by up to 1 s. So can the name of a busy folder, by 100 ms, but only with those of its parent.

**Exit.** If both processes of a mount are killed while one waits for its own kernel's lock or request, it cannot exit until `umount -f` (`request_wait_answer` in `fs/fuse/dev.c`).

## Callers that a mount cannot see

FUSE does not pass on a call's flags, its length or its buffer, so the mount reads them from `/proc`. It cannot for io_uring, for AIO that `io_submit` has not waited for, or
for a caller outside its PID namespace or its right to trace. Nor can it, but for `pwritev2`, for a 64-bit program whose stack and code lie below 4 GiB. Jobs in containers under a host's mount are seen, since their PID namespaces are inside the host's.
Unseen calls work, with these limits:

- **A write at the file's end:** It may be an append by `RWF_APPEND`, so it is made only if the file still ends there. If another mount changes the size at the same moment, it fails with EINTR and changes nothing. Repeat it, as Go, Python and coreutils do by themselves. So can a write at any offset between the old size and the new, and a lone writer's just after a fault. Appends by `O_APPEND` are never refused.
- **`ftruncate`:** It may be the kernel's own, after an asynchronous write has failed. So one to the old size, or to one between the old and the new, likewise fails with EINTR beside another mount's change of the size, or just after that or a fault.
- **`RWF_NOAPPEND`:** It fails with EINVAL, unless its offset is the file's end, where it appends.
- **Atomicity:** A read, or a write that is no append, is one step only within 256 pages of memory. A longer one can mix two versions, as any read can on ext4, and a longer write that fails may have been made in part. Each part of a vector takes at least one. From Linux 6.13 the bound is 1 MiB, if `fs.fuse.max_pages_limit` was at least 2304 when the tree was mounted. A longer append lands whole, and so does a `write` of one buffer of up to 1 MiB from outside the PID namespace, unless a kill or a cut comes between its pieces.
- **A read into a shared mapping of a file in the tree:** Its bytes are lost if that file's pages are dropped meanwhile. Read into ordinary memory, and copy.
- **Appends of 256 bytes or more, and writes of 1 MiB or more that are at the end or come unaligned from outside the PID namespace:** Each takes the write lease, and so three commits.

The mount cannot see a caller that is outside its PID namespace. For such a caller the kernel's check of the mode stands, the servers still check the owner, and no name stays in the kernel. The mount cannot tell its signals apart
(`request_wait_answer` in `fs/fuse/dev.c`), so a call that waits for the cluster goes on waiting even if its job is killed.

For a caller with over 256 groups, the kernel's check of the mode stands.

## Other corners

- **File handles:** One from `name_to_handle_at` is valid on every mount and after any restart, until its file is removed. But the handle of a project's top opens another mount's own top, as between two local disks, if the project was mounted without root or in an outage.
- **Removed folders:** A program can stay in one, and leave it by `..`. After two minutes a change to that folder, or a call on its extended attributes, gives ENOENT.
- A changed page of a private mapping can keep its old bytes through another worker's truncation, if its mount has no backing files or is cut off (M31).
- Outside the first row, each `mmap` has the kernel drop that file's pages for every process on the machine, so a large program starts
  [more slowly](direct-reads.md#what-it-costs) than from a local disk.
- While a program runs, every mount refuses to open it for writing, with ETXTBSY. While a mount has it open for writing, none starts it. A mount that is cut off or frozen refuses nobody, nor does any in the moment after a failover. A start is not refused because a Go client has the file open. A program that is overwritten in one of those ways gets SIGBUS (U6).
  The program then sees the new bytes and may crash, so publish programs by rename.
- If the mount whose stores are lost held an exclusive lock on the file, others may rely on a change that it left half made. No lock is broken, and `read` and `write` go on. But
  until every lock on the file is gone, a mount that holds one gives SIGBUS for mappings of it while it has the file open `O_RDWR`. So when a worker dies in the middle of
  a commit, the other users of that SQLite database end, and the next one recovers it from its log. An idle worker's death harms nobody.

A call waits, and the mount repeats it until the cluster answers. It then takes effect once. A mount that is cut off or
frozen waits too: it holds up others' changes for about 3 s, and recovers without a remount. While the bucket is down,
writers go on until the journals are full, and then wait. A writer's `fsync` and `close` also wait for a cluster that has been silent for 3 s,
since a salvage may have given up its writes. `close` waits only in a process that may have changed the file, which is any process after
a `fallocate`, a store through a mapping or a restart of the mount. It does not wait as a process exits or starts another program, unless that is outside the mount's PID namespace.

The `umount` of util-linux 2.38 first calls `stat` on the folder. That waits only if the mount cannot see or trace the caller, and `umount -c` then avoids it.

Through a squashing mount, user and group 0 can do only what 65534 can: in each folder on a path, and with each file and its extended attributes. On such a mount a path costs two more requests to the mount for each folder in it that not everybody may search, so give shared folders mode 2771 and not 2770.
