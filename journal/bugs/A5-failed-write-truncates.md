# A failed asynchronous write truncated the file

**Found by** the tester of the mount, a model.

**How it showed.** One worker's AIO write failed with EFAULT or EFBIG, and 4 MiB that another had written were gone.

**Cause.** After such a failure the kernel truncates the file to its own size (`fuse_direct_IO` in `fs/fuse/file.c`). The request is that of `ftruncate`, bit for bit, and with EFAULT no WRITE comes before it.

**Fix.** The truncation is left out (`undo.go`). If the caller's system call can be seen, `io_submit` gives it away. Otherwise the mount uses a side effect: a program's truncation first asks for `security.capability` (`do_truncate` in `fs/open.c`), and the kernel's own does not. The size must also be one that the kernel has had since this mount's last change, so a kernel that stopped asking could not make ordinary truncations vanish. One to the present size is left out whoever asks, which changes nothing.

After `fallocate` the kernel remembers the answer and asks no more, until it next takes the attributes. At first that left the race open there, and 20 appends of 755 were cut off. So the mount now has it take them before it confirms another mount's change of the size.

A gap remains where all of these meet: an unseen call, a buffer that cannot be read, and another mount's append in the same instant. It needs a stray request for that attribute by an unseen caller, or else that append to be the first since a visible caller's request or a lapse. It was not seen in a run.

**What failed first.** Dropping ASYNC_DIO does not cure it. Keeping the size right cures only the case without a race. Going by a failed WRITE before it misses EFAULT.

**Test.** `mount.TestAFailedAsynchronousWriteCutsNothingOff` races both kinds of failure against appends. `mount.TestATruncationByAnUnseenCallIsMade` guards the other side.

**Cost.** One look in `/proc` for each `ftruncate`.
