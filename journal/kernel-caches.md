# The kernel's caches under leases

A round trip from the kernel to the mount process takes 60 to 80 µs, against 2 µs for an answer from the kernel's own
caches. So the mount has to use those caches and stay linearizable, though it may be frozen or cut off at any moment.

Figures are from Linux 7.3 on a shared 32-core virtual machine, with a load average of 20 to 70. Each is a single run, so
trust only large ratios. Nothing here was run on an older kernel: what is said of those is read from the source.

## Pages: direct I/O or the page cache

A read through the page cache takes no lock, copies in batches, and tells nobody when it ends. All that the mount can see
is the GETATTR at its start, and only if the attributes have no timeout. A descriptor cannot become direct once it is open.

| option | outcome |
| --- | --- |
| direct I/O for every open | Passes. Before Linux 6.6 it allows no shared mapping, not even a read-only one. |
| page cache, purged after each change | Fails within ten changes: mixed versions, short reads, and zeros. `TestWithoutDrainingReadsTear` keeps this visible. |
| answer READs from the version last shown | Reasoned only. Not enough: the owner keeps no old version, and a stalled read can still meet pages that another read filled later. Kept as a second line. |
| shut the gate, then wait a fixed time | Reasoned only. Any time is too short for a preempted reader, and too long for a file that keeps changing. |
| treat files without write permission as fixed | Reasoned only. Root can write them, and textures are usually 0644. |
| **shut the gate, and watch the readers through /proc** | Passes. Chosen. |

How the chosen way works (`pages.go`, `readers.go`):

- A read-only open of a leased file that has not changed for 2 s uses the page cache. Every other open is direct, and so is
  any open by a process whose `/proc/PID/syscall` the mount may not read.
- A revocation ends the attribute timeout, so new reads stop at GETATTR. It then waits until each thread of the processes
  that use the file, and of their descendants, is seen asleep outside a read of it, or has run for 20 ms.
- While the file has no lease, reads on descriptors that are already open go one at a time. The mount takes the read's range
  from `/proc`, fetches it in one atomic call, purges, and feeds the kernel from that snapshot.

| | page cache | direct | local disk |
| --- | --- | --- | --- |
| 10 KB tile, warm | 2.0 µs | 80 µs | 1.1 µs |
| open, 64 KiB read, close | 75 µs | 150 µs | 4.7 µs |
| stat, depth 8 or more | 2.4 µs | 2.7 µs | 1.7 µs |
| failed look-up | 2.0 µs | 2.3 µs | 1.3 µs |
| render night, textures alone, back to back: tasks a second | 410 | 203 | |
| the same: tasks per CPU-second | 154 | 74 | |
| the same: median republish by rename | 23 ms | 2.7 ms | |
| whole tasks, 5 a second: median texture wait | 123 ms | 125 ms | |
| in-place changes of a held 1 MiB file in 40 s | 942 | 2,991 | |

The first four rows are `go test -bench . ./internal/mount`. At a low task rate the two are level, probably because few tiles
are read twice between republishes. About 17 million calls, a mix of reads and fstats, raced 9,000 in-place changes without a
bad read: `go test -run Held ./internal/mount -race-for 45s` is one such run.

The price is paid by publishing as well as by in-place writers, because a revocation does not say whether the bytes will
change. If it did, a rename over a held file would need no drain.

Wrong guesses:

- **A store of no bytes would raise the kernel's size.** On 7.3 it does not; the last byte has to be stored.
- **The GETATTR reply would set the size.** The purge makes the kernel discard that very reply, and no notification shrinks a
  file. SEEK_END was stale after a truncation, and a mapping got SIGBUS after growth. Now the mount reads the kernel's size
  through the caller's descriptor, and forces a second GETATTR, which it answers itself, if that size is wrong.
- **A thread asleep in a read of this inode number is in this page cache.** It may be reading directly, or through another
  mount, and waiting for the very rename that waits for it. Each republish took 2 s until both were ruled out.

## Timeouts

An expired name costs a round trip for each component of a path. A longer timeout lengthens the one wait that cannot be
avoided: two mounts that each change a name that the other has cached, each under its own kernel's lock on the directory.

| name timeout | median wait for a task's start, 5 tasks a second on 2 mounts | longest wait for a name (reasoned) |
| --- | --- | --- |
| 250 ms | 112 ms | 0.4 s |
| **800 ms** | 52 ms | 0.95 s |

Attributes get up to 1 s. Whatever changed in the last 2 s gets no timeout.

The prototype let only GETATTR give attributes a timeout, because the kernel cannot be told to drop attributes of an inode
that it has not installed yet. That doubles the cost of an expired path. Here LOOKUP gives one too, but only for an inode that
the kernel has already asked about, and a drop that misses is repeated. That is reasoned; the race itself was not forced.

## A frozen mount process

A process frozen between choosing a timeout and writing the reply would start that timeout after its lease. A timer and an
AIO poll make the kernel itself refuse such a write (`fusedev/guard.go`). The prototype tied the timer to the end of its one
lease. With a lease for each shard, the timer is instead a deadline up to 100 ms ahead, and each timeout is cut to end within
its own lease when counted from that deadline. So the latest expiry is known before the reply is written. Without AIO, nothing
gets a timeout. go-fuse's server cannot write such a reply, so the loop is ours and only its message layouts are used.

## Fewer messages

- The kernel checks permissions on each directory of a path with the same GETATTR as for stat, and a directory that is being
  written has no lease on its times. If `/proc` shows that the caller is not in stat, the answer comes from the access lease.
- The GETATTR that follows CREATE inside the same open is answered from the create's result.
- fsync is never sent: each write is durable when it returns.
- A name that came from a revoked listing is moved to a lease of its own where possible. Dropping a present name detaches
  mounts below it and makes getcwd fail.

To create, write, close and rename still takes three look-ups at the owner beside the three changes.

## What the kernel does not allow

- One request is the unit of atomicity: 1 MiB, less a page for an unaligned buffer.
- If a file is overwritten in place while a mount has no lease (frozen, cut off, or a drain took over 300 ms), a cached read
  that has copied part of the old version may be unable to finish. It is cut short or fails with EIO, and is not mixed.
- A read can still be mixed if its thread gets no processor for 10 s, if it comes through io_uring or AIO without O_DIRECT, or if
  its process is unknown: one that was handed the descriptor by a stranger and has not yet caused a GETATTR.
- Mappings, sendfile and splice bypass the gate. They are purged before a change is acknowledged if the file was leased,
  otherwise within about 1 s, and not at all while the mount is frozen. Stores to a mapping are saved at msync or munmap.
- Before Linux 6.6, a shared mapping of a direct descriptor, so of any writable one, fails with ENODEV.
- close does not wait for RELEASE. So flocks, open-file locks, and fcntl locks taken through a read-only descriptor end a moment
  after close, as other mounts see it.
- After an O_APPEND write that raced another mount's, the descriptor's offset is the kernel's guess.
- bind of a socket to a name that was just looked up waits for that name's timeout.
- Renaming a directory that another mount moved fails with ESTALE if a process here is inside it and nothing has looked it up since.
- Timeouts start when the caller wakes, and count ticks. A caller stalled for over 50 ms just then, or a suspended machine, can
  outlast a lease.
- A mount process that is killed while it waits for a lock of its own kernel cannot exit until `umount -f` aborts the connection.
