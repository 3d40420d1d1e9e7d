# A `--stop` command on the same machine escaped its lock

**Found by** a tester of the operator's tools, a model, in the fix of [O21](O21-timed-out-hook-stops-live-nodes.md).

**How it showed.** A hook ended in `exec ssh`, and the autoscaler was killed and started again. Or somebody killed a hung hook's shell, and its command lived on. The names were started, and the old command then took one node of each zone with its disk.

**Cause.** The only sign of a leftover was a lock on an inherited descriptor, and `ssh` closes those. And any end of the shell before its time ran out counted as a finish.

**Fix.** The hook's shell writes its session's number into the lock's file, and a repeat waits while that session has a live process. A hook that is ended by a signal, or fails while its session has other processes, counts as one that timed out: they are killed, and the name waits for a repeat.

Another tester, a model, found that a failed hook still freed the lock that a command outside its session held. After a failure both signs are now read afresh.

**Tests.** `cli.TestAHookThatFailsIsUnfinishedWhileACommandOutsideItsSessionLives`, `cli.TestAHookIsUnfinishedThoughItHasClosedItsLock`, `TestAHookThatFailsTakesItsCommandsWithIt` and `TestAHookThatHasFinishedMayLeaveAnAgent`.

**Cost.** A hook that always fails and always leaves a process keeps its name from starting. So can an unrelated session that gets the same number after a crash in a hook. The log names the processes. A command that both leaves the session and closes the descriptor is a daemon, and is not seen.
