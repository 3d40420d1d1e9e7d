# F51: a watcher hears of a close while another worker still writes

**Found by** a tester, a model, on real mounts.

**How it showed.** A job has a frame open. A second mount writes a tile and closes the file, or calls `truncate(2)`. `shoal watch` says `close`. If the job then closes without another write, that has no event.

**Cause.** An inode names one `Closer`, and each change of its bytes replaces that. It was made for [the salvage](O71-a-forgotten-write-is-published.md), where the same gap is known, and the watcher took it over.

**The first fix.** From level 6 the inode also lists the earlier closers, each with its last write, and a file is finished when it names nobody. That costs a byte in each row, and no message or record. The salvage still goes by the last writer alone.

The hard part was a writer that dies, since a frame that is rendered again must get its `close`.

- Only a new writer drops a dead one. So the close of a second worker that was already at work does not finish a frame with a missing tile.
- A writer counts as dead if it has neither written the file nor named it as open for a minute. Clients already name their open files, and a new owner gives each the whole minute.
- A writer that empties the file drops all others at once, since nothing of theirs is left. One that lives and writes again is listed again.
- The list has room for 32, and the one that has gone longest without a write makes room.

A killed job's close counts like any other. [We tried to withhold it](../watching.md#why-a-killed-jobs-frame-gets-close), and took that out again.

| Passed over | Why |
| --- | --- |
| Keep the one name through a truncation | The owner ignores a close that is older than the last change, so the file would never be finished. |
| Go by the client's session | A poll lasts 15 s, so silence shows only after 45. A client that needs no lease stops polling, and a living one may have lost its word. |
| Judge the writers as the watcher asks | A dead machine's half frame would get `close` a minute later. |

**What that left.** For a minute, a dead writer looks like an idle one. So a writer that emptied the file dropped a living one too, and its `close` came early. And one that started within a minute of a machine's death, and did not empty the file, looked like the second of two. Its frame got no `close`.

**The second fix,** from level 7. Nobody is dropped for being emptied. Each listed writer has the time at which a new one last began, and the owner judges it again every 5 s while somebody watches the file. It is dropped once it has been silent for a minute, if it has shown no life since that time or its bytes are gone.
Its life shows in its heartbeats and its lists of open files. So a worker that was already at work when another died still does not finish the frame. Nothing is handed over, since a watcher asks each new owner about its files anyway.

**Cost.** A frame that is rendered again within a minute of its machine's death gets `close` only after that minute, where it was at once. A change of owner starts the minute afresh. If the owner crashes too, it forgets when a dead writer was last heard, and a frame that lacks that writer's tile can get `close`, as a killed job's does.

**Tests.** `watch.TestAFileIsNotFinishedWhileItsFirstWriterHasItOpen`, `TestTheLastOfSeveralWritersFinishesAFile` and `TestADeadWritersFrameIsFinishedOnlyByANewWriter` fail without the first fix. `TestAWriterThatEmptiesAFileWaitsForALivingOne` and `TestAFrameThatIsRewrittenJustAfterADeathIsFinished` failed until the second, and `TestADeadWriterIsJudgedThroughAFailover` is for it too.
`TestAFrameThatIsRenderedAfreshWaitsForNoEarlierWriter` demanded a `close` within a second of a cut, which is the early one of this bug if the writer lives. It now allows the minute, and demands the second once that is over.
