# Fewer commits for a small file

## The problem

Each call that changes the tree waits for a commit, and `strace -c` of `tar x` shows nothing else. With journals in memory, a create took 605 µs, and a write, `utimensat`, `fchown` and `fchmod` 400 to 440 each. A `mkdir` took 1,129.
The closes added a commit for each file in the background, and two of the seven commits of a `crowded-folder` task. Promise 1 forbids answering before a commit, so only needless commits can go.

## What was built

**Closes are gathered** (`fsclient/closetellers.go`). A shard hears of a lone close at once, and of those in the next 50 ms together. A plain delay would have slowed the word of a frame's close, for no gain.
A late word could clear the mark of a file that had been opened and written again, so the owner now compares versions. A node of 0.5.0 does not, so the client also leaves out files that are open again.
A mount that crashes now has more closes untold, so its successor tells of each inherited draft that nobody has open.

**A small tree's folders stay on their parent's shard** (`fsclient/smalltrees.go`). The client asks for that with `Beside`, so it works with any owner. The danger is a show whose shots all land on one shard, and there are four bounds against it.

| Bound | What it keeps apart |
| --- | --- |
| The client has made the parent itself. | Shots that workers make as they render |
| Each folder costs two small files, and 32 can be saved up. | A skeleton of empty folders |
| A folder keeps 16 subfolders. | Shots that a script makes, with a few small files in each |
| A subtree takes no folder past 1,024 inodes. | A large installation, which thousands of workers will read cold |

## A change of nothing

Commit 6a0f2294 made one free within a tick, and that was removed before the release. POSIX has `chmod` and `chown` set the change time even if all else stays, so the first such call must commit. But a local disk's clock moves in ticks of up to 10 ms.

| Option | Verdict |
| --- | --- |
| Skip every such call. | The change time would be wrong by any amount. |
| Answer before the commit. | A failover could take back a change time that others had seen. |
| The owner logs nothing within a tick. | It saves only the sync. The round trip stays, and without a record the client's leases are not renewed. This is reasoned. |
| The client compares the change time with its clock. | It would trust two machines' clocks. |
| The client counts from when it sent the change that set the time. | It was built. The lease showed that nobody else had changed the inode since. |

We had guessed that no program could tell this from a coarse clock. But all files of a local disk share one clock, so a later change never gets an earlier time.
Here a program could create a file, have a stamp made, and `chmod` the file, whose change time was then older than the stamp's. A backup that picks files by `find -cnewer` compares just those two.
A client does not hear of other clients' stamps, so it cannot rule that out. Linux 6.13 and later also give a finer time once somebody has looked at the old one, and a mount does not see each `stat`.

## Why the cached look-ups of `chmod -R` are slow

They send no message, but half of their processor time is in `pushAccess`, by a profile. After a change of mode the mount cannot tell when the kernel has taken the reply. So the file's next look-up opens it through the mount itself,
and makes two calls of `statx` to see the kernel's copy. That happens once for each `chmod`, so a second `chmod -R`, or one after `tar`, pays it for every file. It was left alone, since it keeps the kernel from checking permissions against an old mode.
