# V204 and V209: each departed client cost every shard

**Fixed, but for clients that never held anything.** Found by testers, models, on real processes.

**How it showed.** 32,000 programs ended without `Close`, and a node of three was killed. The survivors grew to 839 MiB under `--max-memory 576MiB`, and used 75% of a core while idle.
With 12,000 of them, an idle cluster with an empty tree wrote 633 MiB to its bucket eleven minutes after its start. `shoal find | head` was such a program. With a resize every 50 minutes, the dead were never forgotten.
Apart from that, 14 million leases of clients that had closed went through handoffs (V209).

| Cause | Fix |
| --- | --- |
| After a takeover, each table noted each awaited client, and went through them all every 10 s. | A node keeps one census of its clients (`lease/census.go`). A table keeps the time of its takeover, and names only the eight silent clients that were heard last. Whatever file another may have open, those may too. |
| Each handoff carried all silent clients. | A successor is sent each once in 30 s. From level 7 on, the time of the takeover stands for those that it has lost track of. |
| Each shard wrote [a mark](K6-eio-after-a-long-cut.md) for each silent client before it dropped old answers. | It marks only those that have had a lease, an answer or an inquiry there. A takeover leaves no trace of the first and the last. So the new owner marks all that fell silent by then only if they are no more than 16, or than the answers that it could drop. Otherwise it keeps the answers. |
| The bucket's list rounds a silence down to the hour, and a node preferred the shorter of two. | An age from the list gives way to an exact one, and replaces none. |
| A table dropped a key only when it changed, or to make room. | Once a minute, a table that has lost a holder drops the keys that have none left. |
| Commands died of SIGPIPE and SIGHUP. | Once a command has a client, those cancel it. It says goodbye, and exits with 141 or 129. |

After the fix the first case peaked at 349 MiB, against 301 before the crash, and used 11 to 14% of a core, as with clients that close. The second stored nothing, and peaked at 298 MiB.

**Cost.** After a takeover among many dead clients, a shard keeps old answers for up to a day. It never keeps more of them than the marks would have been. A dead client still has a session on each node, and costs the shards that it has used.

**What is open.** A client that has never held anything is still awaited, which costs a session on each node. We tried having a Go client begin to poll only at its first call, and took that out again.
For some seconds after that call it was in no list of clients. If it was cut off then and all nodes restarted, its open files were purged, as `TestAnOpenFileOutlastsARestartOfAllNodesInTheCut` showed.
A safe fix must hold the first call until the bucket's list has the client. `TestNoNodeAwaitsADeadClientThatHasNeverAskedForAnything` is marked.

**Tests.** Those in `lease/departed_test.go`, `TestAShardMarksNoDeadClientThatHasNotUsedIt`, `TestAWriteOutlastsALongCutAndATakeoverAmongDeadClients` and `TestACommandSaysGoodbyeAtAHangupOrWithoutAReader`.
The first version also noted the runners of jobs as users of a shard, which `TestANodeThatJoinsDuringAJobAwaitsNoRunner` caught.
A tester, a model, found that a hangup then called a clone off, as Ctrl-C does. It now leaves the job running, which `TestACommandThatLosesItsTerminalLeavesItsJobRunning` shows.

The same tester found two more faults of this fix.

- **Open files were purged** when the eight workers that stood for a ninth came back together, in 4 runs of 5. They were chosen from a census of up to 2 s before, and were no longer silent when they were checked. A holder now counts only if that same check finds it silent. `TestAHolderIsUntoldJustAsThoseThatStoodForItStopBeingSilent` shows it.
- **A node's crash ended an import whose terminal had gone,** since a broken connection raises SIGPIPE too. Only the commands that do nothing but print now ask for that signal. That has no test of its own.

Two more were found by reading, and shown in `lease/departed_test.go`. Neither was seen on real processes.

- **A reader could learn a shard's position without being noted,** if it got no lease. A change that it then sent into a long cut would have had no mark. It is now noted, which takes a slot in the table (`TestAReaderThatGetsNoLeaseMayStillHaveSentAChange`).
- **Silent clients counted as sent to a successor even if that handoff failed.** The successor now names the census that it has. Handoffs that set out together, and any to a node of 0.6.0, each carry the whole list (`TestASuccessorLearnsOfTheSilentThoughItsFirstHandoffFails`).
