# N19: a stuck job that the mount cannot see outlives SIGKILL

It is the price of the fix for [N7](N7-errors-in-a-pid-namespace.md). **Not fixed: the kernel does not allow both.**

## How it shows
A mount runs in its own PID namespace, and serves jobs outside it. A job that is killed while its call waits for the cluster stays until the cluster answers. Before, it went after 20 s, and so did the call of any job with a timer.

## Cause
`request_wait_answer` in `fs/fuse/dev.c` sends one INTERRUPT for any signal, and no second for SIGKILL once the mount has read the request. The mount tells signals apart in `/proc`, where such a caller does not show.
Giving the call up fails a sound job's write with EIO. Waiting costs only time, so the mount waits.

## The way round
Run the mount in the PID namespace of its jobs, or above it, such as with `hostPID`.

## Test
`TestAStuckJobThatTheMountCannotSeeCanBeKilled`, which is expected to fail.
