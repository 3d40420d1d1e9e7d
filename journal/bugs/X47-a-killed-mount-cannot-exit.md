# X47: a mount that is killed in its own call cannot exit

**Narrowed, and still open.**

**Found by** the authors, models, in [a trial under systemd](../systemd-store.md#a-keeper-that-cannot-exit). A fixer, a model, met it again when a test's mount ended just after a program had started from it.

**How it shows.** One thread stays in `request_wait_answer`, and the mount's jobs hang. `umount -f` frees them all.

**Cause.** The mount makes calls on its own files. Once a request has been read, no signal ends the wait for its answer. The thread shares the process's descriptors, so the device stays open and the kernel does not abort the connection.

A tester, a model, later met it in one of nine kills of a busy mount. There the thread waited for an inode's lock behind a job's write, and jobs hung for 175 s.

**Fix.** The wait for an inode's lock is made on threads with descriptors of their own (`thread.Pool`), which reach the file by its path in `/proc/self/fd`. It costs two switches of threads for each such wait, which was not measured.
Both processes of a mount were killed beside appends, truncations, reads and renames from two mounts:

| Build | Kills that left a thread with the device | Where it waited |
| --- | --- | --- |
| before | 10 of 30 | always for an inode's lock |
| after, in turn with those | 0 of 30 | |
| after, with mappings and `stat` added | 2 of 130 | in the open of one of its own files |

**What is left.** An open must hand its descriptor to other goroutines, so it would need a second open and a longer handshake, on the path of every push of a size. A notification that waits for a page or a folder's lock needs the device itself.
A clone of the device would end the requests that have been read, but not those that wait to be. Neither was built.

**Tests.** `mount.TestAMountThatIsKilledInItsOwnCallExits` passes now. `mount.TestAMountThatIsKilledInANotificationExits` is marked.
