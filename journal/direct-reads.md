# Direct reads, and pages only under leases

The first release read through the page cache, and kept a read whole by finding its thread in `/proc`
([kernel-caches.md](kernel-caches.md) has that design). An outside record of 90,000 calls had 2,105 violations. The guess failed for 32-bit
programs, AIO, stopped jobs and containers. Mappings and `sendfile` showed old bytes and old sizes, a store through a mapping undid another
mount's write 20 times of 20, and SQLite in WAL mode lost 300 of 600 commits. Overwriting 400 open textures stalled their reader for 29 s.

Figures are from Linux 7.3 on a shared 32-core virtual machine with a load average of 100 to 240, three nodes and two mounts. Old and new
ran alternately, three times each. Trust the ratios, and only the large ones.

## What was chosen

1. **`read` is direct**, and comes from the mount's own leased cache. Only the kernel's own open of a program uses the page cache.
2. **A page is filled only under a lease**, and is dropped before that is given up (`pages.go`). A fill without one is held, and drops go around it.
3. **While a descriptor could map the file for writing, that lease is the write lease** (`stores.go`).
4. **An open file's size has a lease too.** The kernel's size is set before a change is acknowledged (`sizes.go`).
5. **Owners trust the kernel's check of permissions.** It knows groups and capabilities, and FUSE passes on neither.

## What it costs

| | 0.1.0 | now | now, `--page-cache` |
| --- | --- | --- | --- |
| warm 10 KB tile, median | 3.6 to 3.8 µs | 24 to 30 µs | 2.8 to 3.5 µs |
| 64 MiB warm, in reads of 1 MiB | 16 to 17 ms | 28 to 41 ms | 12 to 13 ms |
| the same in reads of 128 KiB | 16 to 17 ms | 52 to 74 ms | 12 to 13 ms |
| map 64 MiB, and touch each page | 22 to 23 ms | 46 to 69 ms | 19 to 21 ms |
| twenty starts of Node.js (99 MB), one by one | 0.85 to 1.01 s | 2.32 to 2.39 s | 0.79 to 0.91 s |
| the same, all at once | 0.15 to 0.18 s | 0.52 to 0.77 s | 0.14 to 0.23 s |
| twenty starts of a program that links LLVM (117 MB), one by one | 0.56 to 0.67 s | 2.28 to 2.87 s | 0.62 to 0.71 s |
| render night's textures alone, back to back: tasks a second | 544 to 919 | 234 to 286 | |
| the same: tasks per CPU-second of the callers | 442 to 552 | 299 to 305 | |
| a warm task of `shoal bench job-starts --threads 1`, median | 48 to 69 ms | 197 to 289 ms | |
| `rsync -aX` of 300 small files | 20 to 37 s | 3.0 to 3.3 s | |

Every `close` now reaches the mount too, since one that did not left an `fcntl` lock in place. Open, a 64 KiB read and close make four requests where they made two, and took 48 to 153 µs against 22 to 56.
With the silent `close` they took 44 to 85 µs.

With idle cores a tile takes 55 to 90 µs, since each call then wakes two sleeping processors. In a profile of that, 87% of the mount's time is in the
kernel and 68% in switching and waking; looking the bytes up is under 3%, and they are not copied in the mount. Spinning on the device would save
one of the wake-ups, at the price of a renderer's processor, so it was not built. FUSE over io_uring is switched off by default, as it is here.

The starts are slower because every `mmap` of a direct descriptor drops the file's pages for all processes (`fuse_file_mmap`). Node.js maps its own file
a second time, so the cached open of a program does not help it. Read-ahead of 32 KiB to 1 MiB made no difference to them. Opening ELF files
through the page cache would give the last column, but a read of such a file could then mix versions, by a guess about its contents. That was left to the option, which now acts only before Linux 6.6 ([M19](bugs/M19-page-cache-reads-tear.md)).

With 100,000 descriptors and 2,000 threads on the worker, the medians of six kinds of call were 0.88 to 1.11 times those on an idle one:
`go test ./internal/frontend/mount -run none -bench CrowdedWorker -benchtime 3x`.

Two mounts that only read one file through mappings of `O_RDWR` descriptors pass the write lease to and fro, and touch 290 random pages a second each.
With `O_RDONLY` they touch 4 million. A lease is kept for as long as it took to get. A longer hold would help them, and delay every commit of SQLite.

## Sizes

| option | outcome |
| --- | --- |
| at each revocation, raise the kernel's size out of reach, and correct it at the next fill | Reasoned only. It needs no message, but the kernel discards a reply to GETATTR if anything has happened since the request, and `SEEK_END` would then give 64 TiB. Kept for a lapse alone, when GETATTR waits. |
| a second round of each recall, after the change | It was there, and is removed. A holder whose lease one change had taken missed the next. |
| **a key of its own, revoked once the change is visible** | Chosen. It can always be granted, so a holder takes the next lease before it confirms the last. |

An open needs no message, since the lease on the attributes covers the size until that is revoked. The maker of a change is not told of it, so a writer pays nothing.
At first every change of bytes was announced. One slow reader then held up each overwrite, so now only a change of size is, or one that may rest on a size that somebody has not heard of.

At first only growth counted as urgent, and only for readers. But appends, `ulimit -f` and `FIONREAD` use the size without asking ([A3](bugs/A3-offset-after-an-append.md), [A7](bugs/A7-old-size-after-a-truncation.md)).

## Wrong guesses

- **Any reply may set the size.** When a reply changes it, the caller goes on to clear the last page past the new end (`truncate_pagecache`), and waits for that page's lock.
  If a held fill has it, and the file grows before the fill is answered, the new bytes are zeroed. So replies to programs never change an open file's size. It grows by
  a store that fails, which clears nothing, and shrinks by a call of the mount's own, under a lease on the pages.
- **A drop could give up on that call after 100 ms**, as it does on a slow fill. `shoal check every-way` found zeros in a mapping. The drop now waits, and lets fills through meanwhile.
- **Any of the mount's own calls could carry the new size.** The open that a drop makes then waited for the fills that the drop was holding. One thread's call is named now.
- **The kernel would take a size in the end.** It refuses while it truncates, and the truncate waited for the fill that waited for the size. Each recall began the effort again.
- **The size could be leased past any intent**, since none changes a size. One can make the file, and an exclusive create then failed against itself.
- **A refused write-back could be reported to the next `close`.** A child that closed what it had inherited took the error away. It now stands until an `fsync`.

## A mount that is cut off

A drop stops at a dirty page until that is written back, which would leave later pages readable, and a process that exits waits for the same. So 700 ms before
its lease ends, the mount answers write-backs and keeps their bytes. They are sent when the owner answers again, and `fsync` waits for them. The bytes are in memory that the keeper
holds, so a successor sends them too.

## What is left of /proc

Reads and writes depend on it again, for what FUSE leaves out of a request: [whole-calls.md](whole-calls.md).

The kernel asks for a folder's attributes in the same way for a path walk as for `stat`, and a folder that several mounts are changing has no lease on its times. If `/proc` shows
that the one caller only walks, the answer comes from the lease on its permissions. Two mounts that publish into one folder cost the servers 5.0 operations a file with that hint, and 10.7
without it, as in a PID namespace of their own. So it stays, and is refused wherever it could be wrong: a `/proc` of another namespace, a worker of io_uring, and the one number that a 32-bit `stat` shares with a walk.
Without it the answer is the same, and later. `/proc` also says which signal has reached a stuck caller, and gives the groups of one whose create has twice met another mount's file.

## What could not be closed

- **`read` into a shared mapping, by a call that the mount cannot see** ([U1](bugs/U1-unseen-read-into-a-mapping.md)).
- **Zeros in a `sendfile` that races a resize.** Three readers beside a loop of truncate and write saw them in 0 of 18,589 passes in one run, and 50 of 5,705 in another. Raising the size 30 ms late
  gave 6 of 41,763, so no delay closes it. On ext4 the first test gave 3,870 of 326,677. Beside appends alone, neither gave any.
- **A plain `umount` in an outage.** The call works, but the program of util-linux 2.38 first asks for the root's attributes, and no answer could be told from a stale `stat`.
