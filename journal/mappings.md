# Which shared mappings to allow

Release 0.3.0 allowed every shared mapping from Linux 6.6 on, by `FUSE_DIRECT_IO_ALLOW_MMAP`. Writable ones could lose bytes with no error
([U1](bugs/U1-unseen-read-into-a-mapping.md), [U2](bugs/U2-munmap-reports-no-loss.md), [M20](bugs/M20-write-back-clears-an-append.md)), and each fix left a smaller remainder
and more guessing. A tester, a model, then showed that it takes no second worker and no fault. On one mount, an `O_DIRECT` AIO read from a local disk into a mapping lost its bytes to
another `mmap` of the file in 15 of 60 rounds, and `msync` succeeded.

The cause is not in the mount. The kernel drops a page even if it is pinned (`invalidate_inode_pages2_range` in `mm/truncate.c`), and FUSE reports no `mmap`, store or pin.
By reasoning, NFS and CephFS can lose pinned pages too, but only when another client changes the file.

## What was chosen

1. **Writable shared mappings are refused**, with ENODEV. `--writable-mappings` brings them back, since LMDB, mold and SQLite's WAL cannot do without.
2. **Read-only ones go through backing files** from Linux 6.9 on, since OpenVDB and NumPy need them. `frontend/mount/backing` explains how.
3. **Elsewhere `--page-cache` gives read-only ones**, at the price of [reads that can tear](bugs/M19-page-cache-reads-tear.md). The mount says at its start what it refuses.
4. **A mount goes by what its connection agreed with the kernel.** A restart cannot change that, so a mount that 0.3.0 made keeps its writable mappings. In the other direction,
   0.3.0 would leave the hidden connection unanswered, so such a mount's shared memory has a version that 0.3.0 refuses.

## What else was tried

A model tried these under Linux 7.3, on Shoal or on a bare FUSE server.

| design | outcome |
| --- | --- |
| Cache `O_RDWR` opens under the write lease. | Reads tore in 363 of 52,586 tries. The choice is fixed at the open, so it cannot be taken back when a second worker comes. |
| Cache `O_RDONLY` opens, and leave the others direct. | Writable mappings are cleanly refused, but reads tore in 295 of 12,425 tries. This is `--page-cache`. |
| Allow no shared mapping, and delete the code for stores. | It saves 1,072 lines. But OpenVDB cannot open a large file, and users of LMDB have no step to take. |
| Back only `O_RDWR` opens, with a sealed memfd. | Other opens of the file got EIO, and the memfd was even mapped writable. |
| Cache `O_RDWR` opens on the second connection too. | Of four ways to lose a pinned page, three went from 20 losses in 20 rounds to none. A recall still lost 20 of 20. |
| Back every open, and cache only `O_RDONLY` ones there. | None of 30,000 reads tore, and none of 20,000 racing opens got the wrong kind of mapping. This was built. |

## From the prototype to the mount

The prototype had no leases, sizes or restarts. These choices were reasoned from the kernel's source, and then tested.

**The backing file's size is only an upper bound.** The first plan kept it exact, as the mount does for its own inode. That takes over 800 lines, because lowering a size makes the kernel wait for
locked pages and then clear bytes. But nobody sees a backing file's size, and since [M26](bugs/M26-zeros-past-the-end-after-a-lapse.md) a fill past the end is refused anyway. So a shrink needs nothing until a fault passes the end, which [must lower the size](bugs/M30-populating-past-the-end-hangs.md).
Growth, or the lapse of a lease, raises the size far ahead in one step, which never blocks. The keeper can do the same whenever the server is late, so
[K18](bugs/K18-a-late-server-leaves-old-sizes.md) does not affect these mappings, and [M8](bugs/M8-mapped-log-gets-sigbus.md) hardly does.

A size that is always beyond any file would be simpler still. But read-ahead that crosses the true end must be refused, and the kernel then asks for each of those pages alone, which is every page of a small library.
So an open that finds the file otherwise unused lowers the bound. No page can be locked then. After growth or a lapse the last MiB stays slow until the next such open.

It was wrong that nobody sees that size. The first version always raised it to beyond any file, and passed every test of the mount. The check `every-way` then had 16 opens by 32-bit programs fail with EIO:
without `O_LARGEFILE` the kernel refuses a backing file of 2 GiB or more. So a file that fits is now raised only to that limit, and such an open first brings the size back within it. While a file is open in that way,
a lapse goes no further either, so a fault past 2 GiB gives SIGBUS in place of waiting.

One difference from a local disk remains. A page that a process has changed in a private mapping stays readable after another mount's truncation has cut it off ([M31](bugs/M31-a-private-page-outlives-a-truncation.md)).

**The two files of an open share one handle.** In the prototype a mapping did not keep its closed descriptor's `flock`, since the kernel releases the descriptor's file at `close`, and keeps only the backing file.
Now the later of the two releases closes the handle, so leases, locks and removed files last as they did. The kernel does not say which open a backing file belongs to, but it opens that at once, on the same thread.
Callers outside the mount's PID namespace [take turns](bugs/X21-a-mapping-loses-its-flock.md), since they have no id.

**The keeper needs no new message.** It opens the second device before any server runs, and holds it like the shared memory. A descriptor of the hidden root would have had to be passed, and whoever called `fstat` on it, as systemd
does with what it stores, could have waited on a dead server. In its place one dummy backing file keeps the hidden file system alive, and each successor mounts that again by its device.

**The threads that open backing files have descriptors of their own.** Such an open waits for the mount's own process, and SIGKILL does not end that wait. A killed thread that shared the process's descriptors kept the device open, and so waited for ever.
With shared descriptors `mount.TestAMountThatIsKilledWhileItOpensBackingFilesExits` does leave such a process.
A thread that drops pages needs the device, so it can still be left behind if both processes are killed just then. That was so before, but `umount -f` does not reach the hidden connection. The mount logs how to abort it, and a local cluster does so by itself.

**A backing file stays until the kernel forgets its inode,** so only the first open pays for it, and a library's pages outlast its users. It takes one of the machine's `fs.file-max` meanwhile, which systemd leaves without a limit.

## What it costs

These are medians in µs, from three alternate runs on one cluster of three nodes under Linux 6.18. The 32-core machine had a load average of 300, which made each request several times slower than usual, so trust only the ratios.
The mount without backing files had `--writable-mappings`.

| | without backing files | with them |
| --- | --- | --- |
| the first open and close of a file | 76 to 205 | 457 to 552 |
| a later open and close | 113 to 213 | 274 to 284 |
| the same, with a private mapping of 1 MiB and 16 faults | 982 to 1,156 | 380 to 629 |
| a create and close | 2,261 to 2,567 | 2,801 to 3,516 |

A later open makes two more requests, for the backing file's open and release. A first one makes two more again, or [one from Linux 6.12 on](cost-of-an-open.md), and changes threads. Mappings gain, since an `mmap` no longer drops the file's pages.
`sendfile` loses, since the kernel now drops its pages at each open of the file. That was not timed, nor was render night. A file that cannot change needs none of this, and could get a plain cached open:
the choice is made for each inode, and must only stay the same while the inode is open.

## What has been run

`fsx -N 20000` of xfstests passed in four ways under Linux 6.18: with `-R -W` by default; unchanged with `--writable-mappings`; and by default with its mapped reads changed to use a second, read-only descriptor, on the same mount and on another.
In emulated guests with Debian's kernels, 6.12 allowed read-only shared mappings and kept them fresh through a crash and a restart, also for a plain user and through overlayfs. 6.1 refused them and said so.
Linux 6.9 to 6.11, SELinux, and OpenVDB itself were not tried.

## Details as of 0.6.0

Under `--max-memory`, dirty pages are held to an eighth of the limit, which needs root and Linux 6.2.
