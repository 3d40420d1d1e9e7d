# F51: a watcher hears of a close while another worker still writes

**Open** for a second worker that rewrites an open file, in the two ways under "What is left".

**Found by** a tester, a model, on real mounts.

**How it showed.** A job has a frame open. A second mount writes a tile and closes the file, or calls `truncate(2)`. `shoal watch` says `close`. If the job then closes without another write, that has no event.

**Cause.** An inode names one `Closer`, and each change of its bytes replaces that. It was made for [the salvage](O71-a-forgotten-write-is-published.md), where the same gap is known, and the watcher took it over.

**Fix.** From level 6 the inode also lists the earlier closers, each with its last write, and a file is finished when it names nobody. That costs a byte in each row, and no message or record. The salvage still goes by the last writer alone.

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

**What is left.** For a minute, a dead writer looks like an idle one. So a writer that empties the file drops a living one too, and its `close` comes early. And a writer that starts within a minute of a machine's death or of a change of owner, and does not empty the file, looks like the second of two. Its frame gets `write` and no `close`.
To drop nobody at a truncation would cure the first, but every prompt retry of a dead machine's frame would then have the second. A whole fix has the owner judge a displaced writer again a minute later, through any failover. That was not built.

**Tests.** `watch.TestAFileIsNotFinishedWhileItsFirstWriterHasItOpen`, `TestTheLastOfSeveralWritersFinishesAFile` and `TestADeadWritersFrameIsFinishedOnlyByANewWriter` fail without the fix. `watch.TestAFrameThatIsRenderedAfreshWaitsForNoEarlierWriter` guards the third rule.
`watch.TestAWriterThatEmptiesAFileWaitsForALivingOne` and `TestAFrameThatIsRewrittenJustAfterADeathIsFinished` are marked as expected to fail.
