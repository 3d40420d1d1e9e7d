# F52: the word of a close ends with its process

**Open** for a process that has no successor and ends before its word has arrived: a Go program that exits without `FS.Close` (7 of 8 frames in the tester's run), a mount that is killed or is stopped while busy, or a client that ends while the file's shard does not answer.

**Found by** a tester, a model. Frames that were closed just before a remount or a crash had no `close` in `shoal watch`: 9 in 4 restarts, and 22 in 4 crashes. They were missing after 40 s, and there after 140 s.

**Cause.** No close waits for its owner, and the words are gathered for 50 ms. A successor found them among its drafts, but told of them only in its first round, after 20 s. Each restart began that wait anew, and an unmount ended it for good.

**Fix.**

- A successor hands those drafts to the tellers as soon as it has adopted the open files. It passes over the file of a create that it is about to replay, which would otherwise count as finished while it is empty.
- A draft stays while the word of its close is on its way, even if its write is in the bucket. A write that overtakes such a word makes the draft untold again. Both gaps were found by reading.
- The kernel drops the queued releases at an unmount, which can include the last close's. The mount now tells of each handle that has had a successful `close(2)`. At first only the process knew that, and the new test of restarts lost its last frame in 3 runs of 11. So the handle's record has it too. A reader saw that a shell closes a duplicate before its job writes, so a later write now cancels the close. One after the last write and before `umount -fl` still counts, as a killed job does. So it publishes nothing: a file in a `--when-read-only` folder is given up, and waits for a `chmod` or the command.

**What is left.** To have a close wait for its word would cost each file a commit. A client that ends waits 1 s for its last words. To wait for longer would hold up every unmount in an outage, and any bound leaves the gap. The owner could drop the name of a client that has gone, but it cannot tell a finished file from one that was cut off.

**Tests.** `mount.TestClosesOutliveServingProcesses`, `TestTheCloseThatEndsALazyUnmountIsTold`, `TestAForcedUnmountFinishesNoOpenFile`, `watch.TestASuccessorTellsAtOnceOfTheFilesThatAreClosed` and `fsclient.TestADraftOutlastsTheWordOfItsClose` are for the fix. The first fails without either the early word or the saved flag. The second also passed with the unmount's step left out, for a reason that is not known, so it does not prove that step.
`watch.TestACloseIsToldThoughItsClientEndsInAnOutage` and `TestACloseIsToldThoughItsClientDiesAtOnce` are marked as expected to fail.
