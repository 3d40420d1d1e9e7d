# The kernel's caches under leases

A round trip from the kernel to the mount process takes 60 to 80 µs, against 2 µs for an answer from the kernel's own
caches. So the mount has to use those caches and stay linearizable, though it may be frozen or cut off at any moment.

Figures are from Linux 7.3 on a shared 32-core virtual machine, with a load average of 20 to 70. Each is a single run, so
trust only large ratios. Nothing here was run on an older kernel: what is said of those is read from the source.

## Pages: direct I/O or the page cache

This section, the last finding on `stat` below and the section on late drains describe the first release. [Direct reads](direct-reads.md) replaced
that design, and the files and tests that they name are gone.

A read through the page cache takes no lock, copies in batches, and tells nobody when it ends. All that the mount can see
is the GETATTR at its start, and only if the attributes have no timeout. A descriptor cannot become direct once it is open.

| option | outcome |
| --- | --- |
| direct I/O for every open | Passes. Before Linux 6.6 it allows no shared mapping, not even a read-only one. |
| page cache, purged after each change | Fails within ten changes: mixed versions, short reads, and zeros. `TestWithoutDrainingReadsTear` stages the first. |
| answer READs from the version last shown | Reasoned only. Not enough: the owner keeps no old version, and a stalled read can still meet pages that another read filled later. Kept as a second line. |
| shut the gate, then wait a fixed time | Reasoned only. Any time is too short for a preempted reader, and too long for a file that keeps changing. |
| treat files without write permission as fixed | Reasoned only. Root can write them, and textures are usually 0644. |
| **shut the gate, and watch the readers through /proc** | Passes. Chosen. |

How the chosen way works (`pages.go`, `gate.go`, `readers.go`):

- A read-only open of a leased file that has not changed for 2 s uses the page cache. Every other open is direct, and so is
  any open by a process whose `/proc/PID/syscall` the mount may not read.
- A revocation ends the attribute timeout, so new reads stop at GETATTR. It then waits until each thread of the processes
  that have the file open is seen asleep outside a read of it, or has run for 20 ms.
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

The first four rows are `go test -bench . ./internal/frontend/mount`. At a low task rate the two are level, probably because few tiles
are read twice between republishes. About 17 million calls, a mix of reads and fstats, raced 9,000 in-place changes without a
bad read: `go test -run Held ./internal/frontend/mount -race-for 45s` is one such run.

At first a revocation did not say whether the bytes would change, so publishing by rename paid for a drain too. Pages are now
under a lease on the bytes alone. It costs a message, so a file under 64 KiB gets it only if it stays open for a second. The gate
still asks for fresh attributes while those are recalled: the kernel would check permissions against whatever mode the reply held.
The median republish is now 3.2 ms, in one run of `shoal bench render-night --part textures --closed-loop --workers 4 --textures 16`.

The readers were first taken to be the openers and their descendants, which misses a descriptor that is passed on. Now every
process's descriptors are searched: 25 ms for 4,100 descriptors, once for each in-place change of a file that is being read.
With 44,000 descriptors on a busy machine it took 0.7 to 1 s. With more, mapped pages once outlived a write and `mount-kill` once saw a call of
4.4 s; a live mount's lease had lapsed there, most likely during this search. Ending the search at the drain's limit was worse: the mount then
feeds the old version to any read that it has not ruled out, a mapping's page fault included. The search now runs in parallel: 121,000 open files take
92 to 118 ms on 8 cores, against 569 to 691, in three alternated runs. It has no bound, so [a drain may be late](#a-drain-that-outlasts-its-revocation).

Wrong guesses:

- **A change was over when its reply was written.** The kernel sets the size when the caller wakes. If another mount had brought the size back
  by then, a read was cut short. The gate now waits for that too; `TestWithoutAwaitingRepliesAReadIsCut` stages it.
- **A store of no bytes would raise the kernel's size.** On 7.3 it does not; the last byte has to be stored.
- **The GETATTR reply would set the size.** The purge makes the kernel discard that very reply, and no notification shrinks a
  file. SEEK_END was stale after a truncation, and a mapping got SIGBUS after growth. Now the mount reads the kernel's size
  through the caller's descriptor, and forces a second GETATTR, which it answers itself, if that size is wrong.
- **A thread asleep in a read of this inode number is in this page cache.** It may be reading directly, or through another
  mount, and waiting for the very rename that waits for it. Each republish took 2 s until both were ruled out.

## Timeouts

What this section and the later ones say of names describes the first two releases. [Names without timeouts](names.md) replaced that design.

An expired name costs a round trip for each component of a path. A longer timeout lengthens the one wait that cannot be
avoided: two mounts that each change a name that the other has cached, each under its own kernel's lock on the directory.

| name timeout | median wait for a task's start, 5 tasks a second on 2 mounts | longest wait for a name (reasoned) |
| --- | --- | --- |
| 250 ms | 112 ms | 0.4 s |
| **500 ms** | not measured | 0.65 s |
| 800 ms | 52 ms | 0.95 s |

800 ms was the first choice. `shoal check` then showed that wait on top of a takeover of 3.15 s, which misses the goal of service within 4 s.

Absent names on a quiet search path [get longer](read-path.md). Attributes get up to 1 s. A file whose bytes changed in the last 2 s gets no timeout, nor does a name in a directory that
did. Other changes of attributes cost 100 ms.

A throw-away prototype of the mount let only GETATTR give attributes a timeout, because the kernel cannot be told to drop attributes of an inode
that it has not installed yet. That doubles the cost of an expired path. Here LOOKUP gives one too, and a drop that misses is repeated until the kernel has the
inode. At first that was trusted only for inodes that the kernel had already asked about, which cost every first stat a second request.
A racing test of 9,700 rounds could not tell the repeat from none. One that holds the reply back for 40 ms does, every time.
The reply that brings an inode has since lost its timeout after all, since a caller can outsleep any repeat ([N26](bugs/N26-a-late-caller-keeps-attributes.md)).

In a directory whose names changed in the last 2 s, a file gets a timeout of half the time since that change, from 200 ms on. With none
at all, one republish a second cost every open of every texture a look-up. The file's own age was the other candidate, as for
subdirectories, but two mounts that remove old files from one directory would then wait for each other at each step (reasoned).

## A frozen mount process

A process frozen between choosing a timeout and writing the reply would start that timeout after its lease. A timer and an
AIO poll make the kernel itself refuse such a write (`frontend/mount/fusedev/guard.go`). The prototype tied the timer to the end of its one
lease. With a lease for each shard, the timer is instead a deadline up to 100 ms ahead, and each timeout is cut to end within
its own lease when counted from that deadline. So the latest expiry is known before the reply is written. Without AIO, nothing
gets a timeout. go-fuse's server cannot write such a reply, so the loop is ours and only its message layouts are used.

## Fewer messages

- The kernel checks permissions on each directory of a path with the same GETATTR as for stat, and a directory that is being
  written has no lease on its times. If `/proc` shows that the caller is not in stat, the answer comes from the access lease.
- The GETATTR that follows CREATE inside the same open is answered from the create's result.
- fsync needs no message: each write is durable when it returns.
- A name that came from a revoked listing is moved to a lease of its own where possible. Dropping a present name detaches
  mounts below it and makes getcwd fail.

- A subdirectory that has stayed put for 200 ms keeps a timeout, of up to half its age, though its parent is hot.
- A name that the caller is about to create or rename is looked up without a lease, which the change would only revoke.

The last two took create, write, close and rename at depth 3 from about 30 requests to 15, and from two revocations to none.
With 64 threads in a directory each, one mount went from 1,550 to 2,650 a second, and in one directory from 160 to 320, in single
runs at a load average of 45 to 60. The Go client does 11,600 and 6,400. [Creates through FUSE](creates-through-fuse.md) goes on from there.

## Names that move behind the kernel

`shoal check watch` found three wrong answers that needed no fault. The first two have one cause: the kernel assumes that it
alone moves names.

- **Two mounts both won a rename**, in 165 of 300 races. `vfs_rename` returns 0 unasked if both names give one inode, and the other
  mount had moved the file between the two look-ups.
- **ESTALE for a moved directory.** `__d_unalias` in `fs/dcache.c` only tries the rename mutex and the old parent's lock, and the
  call is repeated once.

| option | outcome |
| --- | --- |
| answer the second look-up with ESTALE | `fuse_dentry_revalidate` turns the error into a fresh look-up. |
| drop the old name first | Built first. Fails if anything is open inside the directory, or any other rename runs. |
| a new node for every moved directory | Reasoned only. Never fails, but `getcwd` stays broken for processes inside the old one. |
| **one try at moving the old node, then a new one; a throw-away node for a file in rename** | 0 of 300, and no ESTALE. Chosen (`nodes.go`). |

The mount cannot see whether the kernel's move worked. It takes a GETATTR of the directory as proof, and a second look-up from
the same thread as failure, so a wrong guess costs only a new node.

- **stat hid another mount's growth** while this mount truncated, in 250 of 300 races. On 7.3 this happens during truncate and
  fallocate, not during write, O_TRUNC or chmod, and only if the reply's size is the larger. That fits `FUSE_I_SIZE_UNSTABLE`, but
  the source of 7.3 was not to hand. Holding stat back from SETATTR on is too late, since the kernel sets that flag first. But both
  calls begin with a GETXATTR of `security.capability`, so `resizes.go` starts there, and also waits for stats that have their
  reply and have not woken. One race in 300 still failed at first. Two causes were removed together: `/proc/PID/syscall` can show a
  thread that is being woken as asleep, and a late note of one reply could be taken for the next. Then 0 of 2,000 failed.

## What the kernel does not allow

[docs/posix.md](../docs/reference/posix.md#what-the-kernel-makes-impossible) has the list. The worst in the first release was a cached read that has copied part
of a version when the lease is lost. `filemap_read` returns what it has copied on any error, so the read cannot be started again,
and the owner keeps no old version to finish it from. Only direct I/O for every open closes that, at half the task rate.

## A rename that waited for itself
One trial in 150 of the failover checks had a call of 4.4 s. Service was back 3.2 s after the fault: the call was a rename between shards that had
already waited 1.2 s. Its intent held the name back while it revoked the folder's listing. A mount answers such a revocation by looking up
each present name that the kernel has, so as not to drop those that stay. The look-up of the changing name waited for the intent, until the mount's
last name there expired. That was 1.65 s with an absent name in a quiet folder, and otherwise 650 ms, which nearly every trial had shown and we
had put down to the kernel's lock.

That look-up now asks the owner not to wait. `BenchmarkPublishIntoAListedFolder` fell from 1,648 ms to 5. A short timeout on it would have
needed no new field, but a slow owner would then make the mount drop unchanged folders, which breaks `getcwd` in them.

## A drain that outlasts its revocation

A mapping could show old bytes after a write had returned, in three ways. `read` was never stale, since it waits at the gate.

1. The search outlasted the lease. The owner sends no purge to a holder that has lapsed, so the pages stayed until the sweep.
2. A thread of a process with the file open was runnable, but got under 20 ms of processor within the drain's limit. The pages were
   dropped, but a read had not been ruled out, so the next fault was fed the old version.
3. A read really was asleep in the kernel beyond that limit, with the same result.

| option | outcome |
| --- | --- |
| end the search at the limit | Turns the first case into the second. |
| then give faults the new version | Tears a stalled read: `TestAFaultDuringASlowSearchTearsNoRead` fails. |
| search only the openers | Reasoned only. Misses a descriptor that was passed on, and the kernel does not say how often one is shared. |
| direct opens on a crowded machine | Reasoned only. No help for files that are already open. |
| keep renewing while the drain runs | Reasoned only. One slow mount could then hold up a writer for ever. |
| **confirm in time, drain on, and fill no page until that ends** | Closes the first two. Chosen (`revocation.go`). |

Holding a fill back is safe, since the kernel could have delayed it as well. But it keeps its pages locked, and the kernel drops pages in
order, so the purge stopped there and later pages stayed old. Each waiting fill therefore starts a drop of what lies beyond it.
`TestAWaitingFaultShieldsNoOldPages` fails without that. The tests stage the slow search and the starved thread with hooks, not with a crowded machine.

The third case stays. The read needs old pages and the mapping new ones, there is one page cache, and a read takes a page that is present
without asking. The fault cannot wait for the read either, which may need the very page that the fault has locked. So one of them must be wrong, and
a mapping that is stale for a while was preferred to a torn read.

## A close that waited for another's lock

Each close unlocks, and an unlock waited for the file's turn before it looked whether there was anything to give up. A blocked `F_SETLKW` or `flock`
does not have the turn while it waits, so close passed it, as on a local disk. A request to an owner that does not answer keeps the turn, and then
every process's close of that file waited: [59 s once](check.md#locks).

An unlock now returns at once unless its lock owner holds some of the range, or has a request for it on the way. Passing that request too was
rejected: it may already have taken effect, or its caller may have been killed, and the lock would outlive the close.
