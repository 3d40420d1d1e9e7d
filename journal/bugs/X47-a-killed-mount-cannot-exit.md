# X47: a mount that is killed in its own call cannot exit

**Open.**

**Found by** the authors, models, in [a trial under systemd](../systemd-store.md#a-keeper-that-cannot-exit). A fixer, a model, met it again when a test's mount ended just after a program had started from it.

**How it shows.** One thread stays in `request_wait_answer`, and the mount's jobs hang. `umount -f` frees them all.

**Cause.** The mount makes calls on its own files. Once a request has been read, no signal ends the wait for its answer. The thread shares the process's descriptors, so the device stays open and the kernel does not abort the connection.

**Fix.** None was built. The threads that open backing files have descriptors of their own for this reason. The other calls could have those too, but they pass descriptors among many goroutines. A thread that drops pages needs the device itself, so it would still be left.

**Test.** `mount.TestAMountThatIsKilledInItsOwnCallExits` is marked as expected to fail.
