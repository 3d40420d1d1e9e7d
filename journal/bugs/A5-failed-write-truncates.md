# A failed asynchronous write truncated the file

**Found by** the tester of the mount, a model.

**Now fixed** by [refusing a truncation that is in doubt](../old-ends.md). The rest of this page is the history up to 0.3.0, which guessed from probes.

**How it showed.** One worker's AIO write failed with EFAULT or EFBIG, and 4 MiB that another had written were gone.

**Cause.** After such a failure the kernel truncates the file to its own size (`fuse_direct_IO` in `fs/fuse/file.c`). The request is that of `ftruncate`, bit for bit, and with EFAULT no WRITE comes before it.

**Fix.** The truncation is left out. If the caller's system call can be seen, `io_submit` gives it away. Otherwise the mount uses a side effect: a program's truncation first asks for `security.capability` (`do_truncate` in `fs/open.c`), and the kernel's own does not. The size must also be one that the kernel has had since this mount's last change, so a kernel that stopped asking could not make ordinary truncations vanish. One to the present size is left out whoever asks, which changes nothing.

After `fallocate` the kernel remembers the answer and asks no more, until it next takes the attributes. At first that left the race open there, and 20 appends of 755 were cut off. So the mount now has it take them before it confirms another mount's change of the size.

A stray request for that attribute by an unseen caller, as `ls` sends, used to pass for a program's however old it was. Staged, that cut an append off in 2 runs of 2. Now a truncation is also left out if the file has had its size at any time since the last such request: a program's call was under way by then, so it may count as made at that moment.

A gap remains where all of these meet: an unseen call, a buffer that cannot be read, and another mount's append in the same instant. A stray request must come in that instant too, or else the append must be the first since a visible caller's request or a lapse. To refuse the doubtful truncations would fail a container's plain `ftruncate`. To leave out all that come before an append is confirmed would skip one whose caller had already seen that append.

**A second design, built.** Leave out every unseen truncation to a size that the kernel has had, probe or not. That closed the gap. But two tests then lost a program's own `ftruncate` with no error, which is a commoner wrong answer. It was not kept.

**What failed first.** Dropping ASYNC_DIO does not cure it. Keeping the size right cures only the case without a race. Going by a failed WRITE before it misses EFAULT.

**Test.** `mount.TestAFailedAsynchronousWriteCutsNothingOff` races both kinds of failure against appends. `mount.TestATruncationByAnUnseenCallIsMade` guards the other side, and `mount.TestAFailedUnseenWriteCutsNothingOffAfterALookAtCapabilities` has the old stray request. `mount.TestAFailedUnseenWriteCutsNothingOffBesideALookAtCapabilities` showed the gap, and now passes.

**Cost.** One look in `/proc` for each `ftruncate`.
