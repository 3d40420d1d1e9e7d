# Which bugs stay open

## The problem
0.5.0 listed 38 entries that lose data or answer wrongly, in 7,000 words. A reader could not tell a fault of Shoal from a limit of Linux or SMB, and several files still named designs that nobody had tried.

## How we sorted them
A reviewer, a model, ran the triggers on ext4, and over SMB and NFS with ext4 behind them, using Linux 6.12, Samba 4.17 and the kernel's NFS server. Each bug's file ends with its ruling and evidence.

| Kind | Bugs | What became of them |
| --- | --- | --- |
| A fix exists. | I35, F24, O132, and the unlisted I38, C30 and D38 | They are fixed. Two had been called impossible, since no observer could decide. I35 now asks the operator, and F24 waits. |
| It needs an old release. | D2, D39, Q15 | D2 and Q15 go with the old levels. D39 stays, since it is in data that those have stored. |
| A local disk or the protocol does it too. | H4, H9, H11, H14, H16, H17, H20, F22, A14, M19, X9, Q13 | The docs give them as behaviour, and tests pin those that show every time. They are not fixed. |
| Only a refusal would end it. | U1, U2, A25, X36, N40 | They stay listed, by the decisions below. |
| It differs from a local disk, and cannot be fixed. | The other 17 entries | They stay listed and marked. NFS shares ten. |

## No BPF program
We had assumed that jobs in containers were unseen. They are not: FUSE numbers a caller in the mount's PID namespace, which includes all below it. A job in its own namespace under a host's mount got ext4's answers for `RWF_NOAPPEND` and the setgid bit. What stays unseen under root's mount is chiefly io_uring and AIO.

A program does work. In a virtual machine with Linux 6.12, `fentry` on `fuse_file_write_iter` saw an io_uring write's flag and length, and a security hook refused `F_SETLEASE` on one mount alone. The kernel took the licence "Dual BSD/GPL". But:

- It would close A13, U12, U5 and N18, of which none loses data.
- The reader of `/proc` would stay, for signals, stacks, buffers, Samba's descriptors and machines without BPF.
- By reading, it would follow FUSE's private structures, which change with the kernel. It needs root and BTF, and U5 needs Linux 6.8.
- No hook can be scoped to one file system. 1,000 calls of `fcntl` on ext4 ran it 1,000 times, so its tests would need a virtual machine.
- With the look in `/proc` cut out, a warm read of 10 KiB took 65 µs in place of 69, on a busy machine.

A mount that is itself in a container, without the jobs' PID namespace, could refuse them in 35 lines. That was built and worked, and would end most of X36 and N40. We turned it down, since such sidecars work today.

## The sysctl stays
The package raises `fs.fuse.max_pages_limit`, which makes an unaligned call of 1 MiB one request. With it none of 90 changes tore, where three runs of four tore without it ([A14](bugs/A14-unseen-split-calls.md)). It only raises a ceiling for FUSE servers that ask, does nothing before Linux 6.13, and can be masked. The installation page names it.

## No third witness
One more witness of each journal's end would expose [J14](bugs/J14-two-old-disks.md). By reasoning, it would stall writes after one ordinary crash in an outage of the bucket, and make each wait for a PUT while a zone is down. It guards only against a restore that the manual forbids.

## `--page-cache` and `--writable-mappings` stay
Both are off by default. Rocky 9's kernel has no `CONFIG_FUSE_PASSTHROUGH`, so there `--page-cache` is the only way to map a mutable file shared, as OpenVDB does. Its torn reads are ext4's too.

The reviewer advised deleting `--writable-mappings`. An earlier trial put that at about 1,100 lines, and it would end U1, U2, A25, M20, U4, O51 and K24. We kept it, since `numpy.memmap` and studios' own tools have no other way, and a mount without the flag meets none of those.
