# F32: with `--save-on-close`, asynchronous writes were dropped with no error

**Found by** a tester, a model. Release 0.4.0 has it too.

**How it showed.** A thread sized a frame, submitted eight tiles by AIO, wrote a line to its log, and reaped them. A third of the tiles stayed zeros in 20 of 20 frames, though `fsync` and `close` succeeded.

**Cause.** The mount took any plain write in which the thread slept for the request's own call. It then believed that the request held the inode's lock, answered it early, and numbered it as the kernel had.
But asynchronous requests are handled in any order, and the owner took a lower number for a repeat.

**Fix.** There are three parts, of which each prevents the silent loss.

- A request that does not reach the file's end belongs to a call only if that writes the same bytes of the same file.
- A request that another has overtaken is saved before it is answered.
- A write says whether it can be a repeat. If it cannot, the owner refuses it where it would have passed it over.

**Cost.** Each overwrite takes one or two more looks at `/proc`, which was not timed. An overwrite through overlayfs now counts as an unseen call. A mount of 0.4.0 keeps the bug, since its repeats look like its new writes.

**Tests.** `mount.TestAnAsynchronousWriteIsNotTakenForItsThreadsNextCall` and `fsclient.TestAFreshWriteIsNeverPassedOver`. `mount.TestAnOvertakenWriteIsNotTakenForARepeat` is for the second part. The tester's script lost nothing in 20 frames.
