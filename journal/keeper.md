# A mount that outlives its process

## The problem
A mount was one process. When it was upgraded, or the kernel ended it for memory, every open file, working folder and container's
bind mount on the worker gave ENOTCONN for good. So workers had to be emptied for an upgrade. A process that was only stopped
was worse: mappings make no request, so they showed old bytes for as long as it stood still.

## Options

| option | verdict |
| --- | --- |
| Mount again over the dead mount, as the service did. | New opens work. Nothing that was open does. |
| Hand the device from the old process to the new, with the state in a file. | Covers upgrades alone. It would be a second path, run a few times a year. |
| Keep the device in systemd's store of descriptors. | Needs systemd, and nothing acts on a stall. |
| A keeper, with the kernel's `FUSE_NOTIFY_RESEND`. | Needs Linux 6.9. A ticket would still have to be kept for each request. |
| **A keeper, with requests read straight into shared memory.** | Chosen. A planned restart is a crash that first lets the kernel's timeouts run out. |

Only the last was built in Go. A throwaway prototype in C had compared the last two, and found no error with either in 1,000 kills.

## What a successor gets
- **The requests.** A read from the device needs room for 1 MiB, with every page present, since the kernel fails a request that it cannot
  copy to a process that is being killed. Thousands can wait at once, so all but large writes move on to a cell of 8 KiB.
- **Which of them are unanswered.** We began with a state in each cell, and found two holes. A killed thread can finish a read and never
  return to set it, and a reply can be written just before it is cleared. So the kernel is asked instead. An answer of "try again" to an
  interrupt fails with ENOENT unless the request has been handed over whole and has no reply, and it brings back an interrupt that the dead process had taken.
- **A receipt for each.** It holds the change's ticket from before the first send, and its result from before the slot is reused.
  Holding the slot until the kernel has its reply would be simpler, but a reply can wait for write-backs, which need slots.
- **Nodes and handles,** in records of 64 bytes. We first meant to make nodes anew from their ids, and drop the counts of references.
  But a FORGET of an inode's last life can come after a look-up of its next, and only the count tells them apart.
- **The identity:** the secret, the credential and the nodes' addresses. The seeds may have left the cluster since the mount began.

It gets no read lease. The owners take it for the same holder, so it confirms no revocation until the kernel has nothing from before: 1.65 s
at most for a name. Under a new identity every writer would have waited 3 s for the old one to lapse, and the locks would have gone.

## The keeper does little
The prototype's keeper served requests, so that its drops could get past dirty pages and waiting fills. Ours starts the drops, and leaves the rest to a
successor that is up in about 20 ms. That keeps one copy of the rules for pages, and the dirty ones are written back and not refused.

The server tells the keeper when its earliest lease on an open file ends, less 200 ms. It gets 5 s if there is none. A fixed limit would have to be
under the 700 ms that a lease can have left, and a busy worker stalls for that long.

## What went wrong
- **A killed process may not exit.** A thread that is inside a notification, or a call on its own mount, waits for an answer that only the successor can give.
  We knew that of stalls, and forgot it for planned restarts: the tenth under load hung. The keeper now never waits to reap.
- **A slot was handed out twice,** if it was freed before the successor's first scan for free ones. Handles and nodes were then lost at the *second* restart,
  which no test of one restart shows. It also showed that a request which crashes each successor must be given up: it gets EIO after three.
- **A call was bounced twice.** The kernel repeats a call once after ESTALE, and the mount uses that. A successor does not know who has had theirs, so for 2 s it assumes that all have.
- **A removed file was purged while it was open.** A client first tells owners of its open files after 20 to 40 s, and under a restart every few seconds none
  lived that long. One read in a million calls got ESTALE, with seed 3 after seed 2 had passed. A successor now tells them at once.
- **Two crashes in a row lost a store.** A successor took its write lease for lapsed until it had reached the owner, so it answered write-backs at once, from its memory.
  Every-way found that with a crash 0.2 s after a restart. The node's record now has the lease's end. A revocation then must not wait for the drop of those pages, since their write-backs may be its cause.

## Results
`shoal check remounts --duration 430s --seed 2`: 6 nodes, 2 mounts and 3 Go clients, on a machine of 32 cores that others kept at a load above 100.

| | |
| --- | --- |
| crashes, planned restarts | 109, 109 |
| render night | 1,220 tasks, 3.1 million calls, no error, longest call 2.0 s |
| recorded calls | 1,275,255, all linearizable, with every append once |
| from a kill until a successor serves | median 139 ms, worst 237 ms |
| from asking for a restart | median 1.8 s, in which the old process still serves |

## What is left
- The kernel fails a request if the pages of its reply are not present at the moment of a kill. They have just been written, but NUMA balancing or
  compaction could take one. It was not seen, on a machine of one NUMA node.
- Locks and write-backs have no receipt, since repeating them is harmless. That a first copy could still come after a later one is `bugs/K16`, and they now leave a trace.
- The keeper itself is not upgraded. A release that changes the shared memory refuses to take over, and says to mount again.

## Details as of 0.6.0

A **keeper** holds the FUSE device and shared memory, and its child serves. Requests are read straight into that memory, each beside a
receipt with its change's ticket. A ledger there has the client's identity, and the nodes and handles that the kernel has. A node's id is its inode number, with a top byte that tells several nodes of one inode apart.

If the child is late to renew, the keeper drops the pages of open files. If it dies, stands still or stays late for 30 s, the keeper also kills it and starts a successor. That goes on as the same client, with no leases, and replays
the requests under their first tickets. It confirms no revocation until the kernel has nothing left from before. An upgrade takes the same path.
So does the death of the keeper under systemd, which stores its descriptors and hands them to the next.

A mount is two processes. The first, its keeper, holds the connection to the kernel. Its child serves. If the child dies, the keeper starts another, which
answers the calls that were under way, each once. Open files, locks, mappings, working folders and bind mounts stay as they are. Only the cache is lost.
A child that stands still is replaced too: before its leases on open files run out, and within 5 s in any case. For one that is late but still runs, the keeper
drops the kernel's pages, and gives it 30 s.

Under systemd, root's `mount` and `shoal mount --detach` run the keeper as a service named `shoal-mount-` and some letters, unless they are run in other namespaces than systemd's.
For that service and for `shoal-mount.service`, systemd holds the connection too. If the keeper is killed, with or without its child, a new one takes over at once in the same way.
A frozen keeper is replaced after 10 s. If the connection is aborted, the service mounts anew over the dead mount, and files must be opened anew.

Otherwise, if the keeper is killed, the child saves the stores of mappings, drops the kernel's pages and exits. The dead mount stays, so programs get ENOTCONN and never
reach the folder beneath. Root can mount again over it. Other users are refused, and must first end their jobs and run `fusermount3 -u -z`.

`shoal mount` exits with 0 after `umount` or SIGTERM, and with 1 if the kernel's connection is aborted.
