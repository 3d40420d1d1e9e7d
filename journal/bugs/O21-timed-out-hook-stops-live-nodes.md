# A `--stop` hook that had timed out later terminated nodes in service

**Found by** the tester of the operator's tools, a model.

**How it showed.** The cloud's API hung during a shrink. The autoscaler gave the hook up after 5 minutes and grew the cluster again. The command that the hook had called then got through, and took one node of each zone with its disk.

**Cause.** Only the shell was killed.

**Fix.** A hook leads a POSIX session of its own, and every process in that is killed. The first fix killed one process group, and a tester found that timeout(1) makes another.

That left a request which the provider had queued, and a command that calls setsid(2) or runs as another user. So a name whose stop hook timed out is now not started, and stays barred, until a repeat has ended by itself. Each process of a hook inherits a lock on a file that is named after the node, which shows whether any is left. At first only the autoscaler that had started them knew that file, and a tester, a model, killed one: its hooks lived on, and took the nodes that its successor had started. A new autoscaler knows nothing of the last one's hooks, so it repeats the stop of each parked name before it starts it.

A successor on another machine, or with another temporary folder, cannot see that lock. So an autoscaler claims the names in the configuration before it runs the hook, and releases them once it has seen it finish. A claim names the host, the user and the folder. No autoscaler elsewhere starts or stops a claimed name, until an operator runs `shoal node drain --undo`. A claim is refused for a name that is no longer barred, which also fences an old autoscaler that wakes between its drain and its hook. A tester, a model, found that a salvage without the configuration dropped the claims. The watermarks now copy them, within 2 s (`fsck.TestAnAutoscalersClaimOutlivesTheConfiguration`).

**Tests.** `cli.TestAHookThatIsGivenUpLeavesNothingRunning`, `TestAHookIsUnfinishedWhileACommandOutlivesIt`, `autoscale.TestAMachineIsNotStartedWhileItsStopMayStillLand` and `TestAMachineIsNotStartedWhileAnotherAutoscalersStopMayStillLand`.

**Cost.** Growth waits for as long as a stop hook hangs. The first growth after the autoscaler's restart takes one stop hook longer. A shrink takes two more epochs, and fields are appended to the configuration and the request. An autoscaler that is killed in a hook, and moved, needs one command from the operator.

**Passed over.** Holding a name back until its hook has *succeeded*. One broken hook would then stop every later night's growth. A hook that exits has said that it is over, and what its provider does after that is a machine's failure like any other.

A watcher that kills a hook's session when the autoscaler dies would need no command. But it misses what the lock was added for: a command that has left the session, or runs as another user.
