# F52: the word of a close ends with its process

**Open** only in a fault, in the ways under "What is left".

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

**The second fix,** in 0.7.0.

- The answer to a change says whether somebody watches its file or folder. The Go client's `Close` of such a file waits for the owner. Four clients made 995 to 1,148 files a second unwatched, and 789 to 877 beside a watcher, in three runs each on four busy cores. That includes the watcher's own work.
- A mount or a Go client that ends waits up to 10 s for such words, in place of 1 s.
- A write that was made but cancelled in a long cut left its client with an earlier version, so its close passed for a late one. The owner now answers a close with any later change of the same client, which tells again unless it has reopened the file.
- A Go client's end waits those 10 s for every such word, since a watcher may have come after the last write. So `FS.Close` in an outage can take 10 s in place of 1, if a close is untold. A mount does not, since programs wait for its successor meanwhile.

**What is left.** A mount learns that a close was the last only from RELEASE, which the kernel sends after `close(2)` has returned. So a machine that dies or is cut off for good just then looks like one that died just before.
We designed a word at each FLUSH, which would count once the mount had been silent for a minute, and did not build it. Each command of `{ a; b; } > frame` sends a FLUSH, so a death during `b` would finish half a frame. That window is as long as the job, where the gap is one round trip, and an early `close` is the worse fault.
The gap also stays for a mount that ends in an outage of over 10 s, and, for a file that nobody watched at its last write, for one that ends in any outage, or a Go program that exits in one without `FS.Close`.

**Tests.** `mount.TestClosesOutliveServingProcesses`, `TestTheCloseThatEndsALazyUnmountIsTold`, `TestAForcedUnmountFinishesNoOpenFile`, `watch.TestASuccessorTellsAtOnceOfTheFilesThatAreClosed` and `fsclient.TestADraftOutlastsTheWordOfItsClose` are for the fix. The first fails without either the early word or the saved flag. The second at first passed with the unmount's step left out. The mount's own descriptors of folders had kept the file system alive, so the kernel dropped no release. The test now waits until those are closed, and fails without the step.
`mount.TestTheStopOfABusyMountTellsOfEachClose` and `watch.TestACloseIsToldThoughItsProgramExitsAtOnce` fail without the last two parts.
`watch.TestACloseIsToldAfterAWriteInDoubt`, `TestACloseIsToldThoughItsClientEndsInAnOutage` and `TestACloseIsToldThoughItsClientDiesAtOnce` are for the second fix. The last two were marked, and had a fault that lasted until after `Close` had returned, which a `Close` that waits cannot meet. Their faults now end by themselves, and their watcher starts before the write.
`watch.TestACloseIsToldThoughItsMountDiesAtOnce` is marked as expected to fail.
`TestACloseIsToldToAWatcherThatCameAfterTheLastWrite` was, until the end of a Go client waited. `TestAnEvictedClientsCloseOfAWatchedFileReturns` is for a fault of the second fix, which a tester, a model, found: the waiting `Close` repeated its word for as long as its client was refused.

A tester, a model, found that the end of a revoked client then waited its whole 10 s. A client that is refused no longer waits, which `TestAnEvictedClientsCloseOfAWatchedFileReturns` checks.
