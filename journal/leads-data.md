# Leads in the mount's reads, writes and mappings

| Lead or exception | Verdict |
| --- | --- |
| The reply to a create that opens an existing file may leave zeros | It would, and is guarded. `mount.TestALateReplyToACreateClearsNoAppend` fails with the guards taken out |
| `msync` gave EINTR on a handled SIGTERM | Fixed: [M17](bugs/M17-msync-gives-eintr.md) |
| The test of an AIO write beside an append failed once | Staged, and a second order fixed: [A9](bugs/A9-aio-write-lands-at-the-end.md) |
| A remount with 12,000 mapped files takes minutes | Faults waited 18 s. Fixed: [K20](bugs/K20-fault-waits-behind-all-drops.md) |
| The full loads were never run under `--page-cache` | Run once. Reads that race a change tear, and no other answer was wrong. A known issue: [M19](bugs/M19-page-cache-reads-tear.md) |
| A read-only bind over the mount's folder hides the inode's lock | Fixed: [M18](bugs/M18-read-only-folder-discards-a-store.md) |
| A read through overlayfs into a mapping may lose bytes | True by reading, and not run. Part of [U1](bugs/U1-unseen-read-into-a-mapping.md) |
| A call is one step only up to 1 MiB, less a page if unaligned | Fixed for calls that the mount sees: [A8](bugs/A8-vectored-calls-tear.md). The others are [A14](bugs/A14-unseen-split-calls.md). A longer overwrite comes as several requests, and was never promised as one step |
| A truncation or a punch is one step only up to 256 GiB | Fixed: [N8](bugs/N8-truncation-in-steps.md) |
| The offset after an append may be a guess | Fixed but for a race or a lapse: [A3](bugs/A3-offset-after-an-append.md), [A15](bugs/A15-offset-after-a-racing-append.md) |
| A cut-off mount's stores are lost if another wants the file | Ruled out as a bug: a store sends no request, so it is not confirmed before `msync`, `fsync` or `close`, and those fail. Otherwise a dead worker would block the file. The silent case is [U2](bugs/U2-munmap-reports-no-loss.md) |
| A read into a shared mapping loses its bytes | Fixed: [M1](bugs/M1-read-into-a-mapping.md), [M16](bugs/M16-read-into-another-mounts-mapping.md). The rest is [U1](bugs/U1-unseen-read-into-a-mapping.md) |
| `sendfile` may give zeros past the old end while the size changes | Ruled out: `filemap_splice_read` takes the pages first and the size afterwards, on a local disk too. Zeros that stayed were [M10](bugs/M10-link-or-punch-leaves-zeros.md) and [M11](bugs/M11-detached-mount-pads-copies.md) |
| A change of attributes beside another mount's append leaves zeros, which a store saves | Fixed: [M2](bugs/M2-late-reply-discards-stores.md), [M20](bugs/M20-write-back-clears-an-append.md) |
| Mappings keep old bytes while both processes of a mount are frozen | A known issue, for the reason of [U3](bugs/U3-dead-mount-keeps-pages.md): nobody is left to drop them |
| A file that is also open with `O_APPEND` gives SIGBUS in a cut | Fixed up to 16 MiB: [M8](bugs/M8-mapped-log-gets-sigbus.md) |
| Before Linux 6.6, shared mappings fail, or tear with `--page-cache` | The kernel refuses them with an error (`fuse_file_mmap`), and the mount says so when it starts. The option is [M19](bugs/M19-page-cache-reads-tear.md) |
| A running program can be overwritten from another mount | Fixed but for a writer that came first, or a fault: [U6](bugs/U6-running-program-can-be-overwritten.md) |
| A slow worker keeps its leases on sizes and pages, so changes wait for it each time | Ruled out: each wait is one lease at most, as promised, and without those leases its mappings would be stale or stop |
| `fsclient.TestAppendsLandOnceThroughFaults` may hang | Not seen in 20 runs under the race detector, at the lowest priority on a busy processor |
| A crowd that appends, maps, punches and truncates one log on two mounts waits longer than it did | True in some runs: the slowest call took 4.2 to 7.1 s in three, under the 10 s that are promised. The waits are multiples of the 3 s after which a silent call gives its write lease up. Fixed: [M28](bugs/M28-a-fault-waits-out-its-own-mounts-lease.md). The slowest call went from 3.6 s to 0.7 s, with five times as many calls |
| An AIO write at exactly the raised size may be appended after a restart | True. Fixed for calls that the mount sees: [A28](bugs/A28-an-aio-write-at-the-raised-size.md) |
| The entry of a finished append may match a later plain write | True. Fixed in part: [A29](bugs/A29-a-write-matches-a-finished-append.md) |
| A mount was silent for 15 s after 600 stops and starts of the cluster | Not reproduced, and not ruled out. In 360 such cycles under two mounts, a write and a read on the other took 4.4 s at most from the nodes' start |
| `mount.TestAChangeWaitsForALateCallerThatBringsItsFile` accepts one fresh round of ten | Left so. A form that allowed one quick stale round failed 1 run in 20 on crowded processors. By reading, the mount repeats its drop once the caller has been seen to run, and that may lose its processor again before the kernel has the inode. The test leaves a rule out to get there |
| Appends stall for 4 to 6 s beside a `chmod` | The same circle, M28. With only appends and `chmod` no call took 0.1 s, and with mappings and `sendfile` too none took over 0.6 s |
| `FIONREAD` was once wrong just after an open | Look-ups beside the open have that end, and are fixed: [A30](bugs/A30-look-ups-keep-an-old-size.md). Whether that run met them is not known |
| A write of 1 MiB with `RWF_NOAPPEND` through io_uring once failed | Such a write is refused. If it is split, its last part can be appended all the same, which is part of [A13](bugs/A13-unseen-flags.md) |
| A `pwrite` from one mount's mapping into another mount took 15 s | True of a long append to the same file. A known issue: [A31](bugs/A31-an-append-from-another-mounts-mapping-crawls.md) |
| Root's `fallocate` clears the set-id bits of a file with capabilities, and a write from outside the PID namespace keeps a setgid bit, both unlike tmpfs (the tester of the mount, a model) | Reproduced, and listed as [X36](bugs/X36-set-id-bits-differ.md) |
