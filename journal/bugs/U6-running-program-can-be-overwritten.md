# A program that ran on another worker could be overwritten

**Found by** the tester of real programs, a model.

**How it showed.** The linker mold overwrites its output unless that fails with ETXTBSY, and `cp` does so in any case. The program crashed on the worker where it ran.

**Cause.** The count that refuses writers is in one kernel's inode (`deny_write_access` in `fs/exec.c`).

**Fix.** A mount that opens a file to run it takes a lease under a key of its own (`frontend/mount/programs.go`). Whoever opens an executable file for writing, or truncates one by name, first has the owner hold a roll call: the owner revokes that key, and a mount on which the program still runs leases it again before it confirms. If any has, the writer gets ETXTBSY. The Go client asks too. Nothing is logged, and the lease outlasts the program, so only a mount's first start costs a message.

The kernel tells a mount of a program's end only afterwards, so the mount first waits for the releases that are queued, as it does for locks. A tester still got ETXTBSY once in 3,000 opens just after a program had ended on a busy worker. The handle counted as running for a moment after its release, and the watch could lease the key again during that wait.

**What failed first.** By reasoning: a lock in the log would be a commit at each start and end of a program on every worker, against a limit of 4,096 locks. The lease on the bytes cannot carry a refusal, since a change is logged before its holders are asked. The first verdict stopped there, and overlooked that the open can be refused in place of the change.

**What remains.** The writer is checked only when it opens. So a program can start while another worker has it open for writing, where a local disk refuses the start. To refuse that too, every create of an executable file would need a message more, and a `chmod +x` would still slip through. So does a writer that has first taken the file's x bits away, since asking for every file would cost each open for writing a message. A writer also gets in while the running mount is cut off or frozen for longer than its lease, or in the moment after a failover before that mount has reached the new owner. A new owner could wait one lease before it answers, but that would nearly double a failover's stall for every writer in a tree of mode 777.

**A second design, built.** Hold the roll call at each write, whatever the mode. A writer that had opened first then got ETXTBSY. But 200 small writes took 294 ms where they took 158, in one run each, and a start can still come between the call and the write. It also refuses the wrong party: whoever starts a half-written program fails the build that is writing it. It was not kept. A lease that writers take, so that the start could be refused, was not built.

**Test.** `mount.TestAProgramThatRunsOnAnotherMountCannotBeOverwritten` and `mount.TestAProgramIsProtectedAfterScalingAndFailover`. `mount.TestAProgramThatIsOpenForWritingOnAnotherMountCannotBeStarted` shows what remains, and is marked as expected to fail.

**Cost.** Two new methods. One message for a mount's first start of a program, and one for each open for writing of an executable file that exists, which also waits for the mounts that have run it since the last such open. Neither was timed.

**No cheap refusal is exact.** Each would have to ask every mount at each start of a program or at each write. By reasoning, NFS gives no protection at all: a write from another client changes a running program's pages. A local disk refuses both orders, by `deny_write_access`.
