# F52: the word of a close ends with its process

**Open** only in a fault: a mount is killed and has no successor, or a client ends while the file's shard does not answer or is moving.

**Found by** a tester, a model. Frames that were closed just before a remount or a crash had no `close` in `shoal watch`: 9 in 4 restarts, and 22 in 4 crashes. They were missing after 40 s, and there after 140 s. A Go program that exited without `FS.Close` lost those of 7 frames in 8.

**Cause.** No close waits for its owner, and the words are gathered for 50 ms. A successor found them among its drafts, but told of them only in its first round, after 20 s. Each restart began that wait anew, and an unmount ended it for good.

**Fix.**

- A successor hands those drafts to the tellers as soon as it has adopted the open files. It passes over the file of a create that it is about to replay, which would otherwise count as finished while it is empty.
- A draft stays while the word of its close is on its way, even if its write is in the bucket. A write that overtakes such a word makes the draft untold again. Both gaps were found by reading.
- The kernel drops the queued releases at an unmount, which can include the last close's. The mount now tells of each handle that has had a successful `close(2)`. At first only the process knew that, and the new test of restarts lost its last frame in 3 runs of 11. So the handle's record has it too. A reader saw that a shell closes a duplicate before its job writes, so a later write now cancels the close. One after the last write and before `umount -fl` still counts, as a killed job does. So it publishes nothing: a file in a `--when-read-only` folder is given up, and waits for a `chmod` or the command.
- A mount that is stopped refuses every request, and so lost the releases of its last closes. It now notes those, and waits up to 1 s for them. A handle counts only if no close of it has been refused, since its job may have failed on the stop.
- The Go client's `Close` hands a spare copy of its word to the kernel before it returns, and waits for no answer. The owner keeps such copies for 200 ms. By then the client's own word has usually come, so they make no record. That costs one message for each written file, and needs level 6.

**Figures.** Fifty real programs each wrote two files and exited at once. A watcher heard 50 of the 100 closes without the spare word, and all with it.
`bench create-own` ran three times each way, alternately, with three nodes and all clients on three cores of a busy machine. Four Go clients made 2,730, 2,792 and 2,768 files a second without the spare word, and 2,581, 2,316 and 2,861 with it. The servers took 4.5 operations for a file in place of 3.4.
One mount made 652, 578 and 853 without [the look at a closing writer's fate](../watching.md#why-a-killed-jobs-frame-gets-close), which read one file in `/proc`, and 672, 644 and 716 with it. That look has since been removed.

**What is left.** A writer that closes and is cut off looks like one that was cut off first. So a whole fix must have `close` wait for the owner's answer, which costs each file a round trip and a commit, and holds every close up in an outage. A client that ends waits 1 s for its last words. To wait for longer would hold up every unmount in an outage, and any bound leaves the gap. The owner could drop the name of a client that has gone, but it cannot tell a finished file from one that was cut off.

A tester, a model, also found that a write which is made but cancelled in a long cut leaves the client with an earlier version, so its close passes for a late one. That was after the release's last check, and no fix was tried. `TestACloseIsToldAfterAWriteInDoubt` is marked.

**Tests.** `mount.TestClosesOutliveServingProcesses`, `TestTheCloseThatEndsALazyUnmountIsTold`, `TestAForcedUnmountFinishesNoOpenFile`, `watch.TestASuccessorTellsAtOnceOfTheFilesThatAreClosed` and `fsclient.TestADraftOutlastsTheWordOfItsClose` are for the fix. The first fails without either the early word or the saved flag. The second at first passed with the unmount's step left out. The mount's own descriptors of folders had kept the file system alive, so the kernel dropped no release. The test now waits until those are closed, and fails without the step.
`mount.TestTheStopOfABusyMountTellsOfEachClose` and `watch.TestACloseIsToldThoughItsProgramExitsAtOnce` fail without the last two parts.
`watch.TestACloseIsToldThoughItsClientEndsInAnOutage` and `TestACloseIsToldThoughItsClientDiesAtOnce` are marked as expected to fail.
