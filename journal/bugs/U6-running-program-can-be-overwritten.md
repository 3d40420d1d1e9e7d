# A program that ran on another worker could be overwritten

**Found by** the tester of real programs, a model.

**How it showed.** The linker mold overwrites its output unless that fails with ETXTBSY, and `cp` does so in any case. The program crashed on the worker where it ran.

**Cause.** The count that refuses writers is in one kernel's inode (`deny_write_access` in `fs/exec.c`).

**Fix.** A mount that opens a file to run it takes a lease under a key of its own (`frontend/mount/programs.go`). Whoever opens an executable file for writing, or truncates one by name, first has the owner hold a roll call: the owner revokes that key, and a mount on which the program still runs leases it again before it confirms. If any has, the writer gets ETXTBSY. The Go client asks too. Nothing is logged, and the lease outlasts the program, so only a mount's first start costs a message.

The kernel tells a mount of a program's end only afterwards, so the mount first waits for the releases that are queued, as it does for locks. A tester still got ETXTBSY once in 3,000 opens just after a program had ended on a busy worker. The handle counted as running for a moment after its release, and the watch could lease the key again during that wait.

**What failed first.** By reasoning: a lock in the log would be a commit at each start and end of a program on every worker, against a limit of 4,096 locks. The lease on the bytes cannot carry a refusal, since a change is logged before its holders are asked. The first verdict stopped there, and overlooked that the open can be refused in place of the change.

**The other order.** A mount that has a file open for writing holds a second lease, and the first start on another mount holds a roll call of that. Each side asks only after its own grant, so one of two who race sees the other. A writer's roll call takes the runners' leases away, so a later start asks again. A mount asks whatever the file's mode, which covers `chmod -x`.
A create takes the lease only if the file is executable, at this mount's `chmod +x`, or once the file has been open for 200 ms. So a small file costs no more than before.

**A wait after a failover, built and undone.** A writer can get in before the running mount has reached the new owner. We had a new owner hold each open for writing until 3 s after the takeover, if the file was executable and had not been written since.
The first writer after a restart of all nodes then got in 0 times of 23, against 3 of 3. But a tester, a model, found that it [stalled every writer of such a file for 6 s](U16-a-failover-stalls-writers-of-executable-files.md).

**What remains.** A writer gets in while the running mount is cut off or frozen for longer than its lease, since to wait for it would let one dead worker stop every build. So it does just after a failover, until that mount has reached the new owner.
The Go client, and a truncation by name, ask only about executable files and take no lease.

**Failing afterwards.** A program whose file has been changed all the same now gets SIGBUS at its next fault, where it ran parts of two versions (`checkNotOverwritten`). The mount compares the file's size and chunks with those at the start, from its own cache.
It misses a program that uses only pages which a later start has filled, and one that began under an earlier serving process. It also ends a program whose file was rewritten with the same bytes.
`TestAProgramThatHasBeenOverwrittenRunsNoNewBytes` shows it.

At first that killed sound programs: a tester, a model, saw 12 die in 264 installs on their own worker. The kernel keeps its writers out only after the reply to the start's open, so one can rightly finish in between. A start that meets a writer of its own mount is no longer checked (`TestAProgramThatIsWrittenHereAsItStartsRuns`).

**A second design, built.** Hold the roll call at each write, whatever the mode. A writer that had opened first then got ETXTBSY. But 200 small writes took 294 ms where they took 158, in one run each, and a start can still come between the call and the write. It also refuses the wrong party: whoever starts a half-written program fails the build that is writing it. It was not kept.

**Test.** `mount.TestAProgramThatRunsOnAnotherMountCannotBeOverwritten` and `mount.TestAProgramIsProtectedAfterScalingAndFailover`. `TestAProgramThatIsOpenForWritingOnAnotherMountCannotBeStarted` and `TestARunningProgramThatHasLostItsXBitsCannotBeOverwritten` cover the other order. `TestAProgramThatRunsOnAFrozenMountCannotBeOverwritten` shows what remains, and is marked as expected to fail. `TestAProgramIsProtectedFromTheFirstWriterAfterAFailover` shows the failover case on request.

**Cost.** Five methods, of which three need level 5. A mount's first start of a program takes three round trips. Each open for writing of a file that exists takes one, which also waits for the mounts that have run it since the last such open. So does the create of an executable file. None takes a commit. These were counted, and not timed.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. An exact refusal would let one dead worker stop every build. NFS gave no protection at all.
