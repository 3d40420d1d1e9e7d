# In an outage, a job's exit took 5 s for each file that it had written

**Open** for writers outside the mount's PID namespace.

**Found by** a tester of the fix of [O49](O49-fsync-succeeds-after-a-salvage.md), a model.

**How it showed.** With the cluster silent, a job with eight written files handled SIGTERM by exiting, and outlived SIGKILL by 39 s.

**Cause.** That fix has a writer's `close` wait. An exit closes its descriptors one at a time, and takes no signal.

**Fix.** A `close` does not wait if its thread is exiting, since nobody hears the result. Nor does it if the mount cannot see the caller, since it could not tell.

**Test.** `mount.TestAJobThatHasWrittenFilesExitsDuringACut`.

**Cost.** A writer outside the mount's PID namespace was not told of a salvage by a `close` before the shard was served again. That was the worse fault, so such a writer now waits again, even as it exits.

**What is left.** Such a writer's exit or `exec` waits for the cluster. The FLUSH of an exit is the same as that of a `close`, and carries no thread that the mount could look at. `mount.TestAnUnseenWriterExitsDuringAnOutage` shows it, and is marked as expected to fail.

| Passed over | Why |
| --- | --- |
| Let an unseen `close` succeed without waiting | That was the first fix. It confirms writes that a salvage is giving up |
| Fail an unseen `close` after a few seconds | A job would see an error in an outage that loses nothing, and an exit would still take that long for each file |
| Tell an exit by the FLUSH's lock owner | That stands for the table of descriptors, which is the same for a `close` |

**Linux 7.3** closes an `exec`'s files while the process still has its old program, so a visible child waited too. The mount now also looks at the closer's system call.
