# N19: a stuck job that the mount cannot see outlives SIGKILL

It is the price of the fix for [N7](N7-errors-in-a-pid-namespace.md). **Not fixed: the kernel does not allow both.**

## How it shows
A mount runs in its own PID namespace, and serves jobs outside it. A job that is killed while its call waits for the cluster stays until the cluster answers. Before, it went after 20 s, and so did the call of any job with a timer.

## Cause
`request_wait_answer` in `fs/fuse/dev.c` sends one INTERRUPT for any signal, and no second for SIGKILL once the mount has read the request. The mount tells signals apart in `/proc`, where such a caller does not show.
Giving the call up fails a sound job's write with EIO. Waiting costs only time, so the mount waits.

Once a signal has come, the caller sleeps in `wait_event_killable`. SIGKILL moves it on to `wait_event`, and that step touches nothing that a mount can read: no request, and no counter in `/sys/fs/fuse`.
So a living caller and a killed one look the same, and any answer that frees the one reaches the other.

## What was considered
The first is what 0.2.0 did. The third was built: a killed job then went, but a living one that had had SIGURG got ESTALE from its rename, since the signal is still pending in the repeat.

| option | why not |
| --- | --- |
| Give up after 20 s, as before | A sound job's write fails with EIO in an outage. That was the worse bug. |
| Give up only what changes nothing | A shell that has had SIGCHLD gets EINTR from `stat`, and takes the file for absent. |
| Answer ESTALE, since a killed caller ends on the repeat | Only a call with a path is repeated, and the mount cannot tell its requests from those of `fstat` or `read`. A job that is killed after its timer has had its one repeat. |
| Put the request back in the queue with FUSE_NOTIFY_RESEND | The kernel takes a killed caller's request out only if that is unread at the kill. There is one queue, so the mount would have to stop reading. |

`TestWhichSignalsEndACall` used to demand that such a call ends after 20 s. That demand is now the marked `TestASignalThatCannotBeSeenEndsACallAtLast`. `TestAHarmlessSignalFailsNoCallThatTheMountCannotSee` demands, of a real call, what was gained for it.

## The way round
Run the mount in the PID namespace of its jobs, or above it, such as with `hostPID`.

## Test
`TestAStuckJobThatTheMountCannotSeeCanBeKilled`, which is expected to fail.
