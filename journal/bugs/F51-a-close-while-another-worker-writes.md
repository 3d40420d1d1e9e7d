# F51: a watcher hears of a close while another worker still writes

**Found by** a tester, a model, on real mounts.

**How it showed.** A job has a frame open. A second mount writes a tile and closes the file, or calls `truncate(2)`. `shoal watch` says `close`. If the job then closes without another write, that has no event.

**Cause.** An inode names one `Closer`, and each change of its bytes replaces that. It was made for [the salvage](O71-a-forgotten-write-is-published.md), where the same gap is known, and the watcher took it over.

**Fix.** From level 6 the inode also lists the earlier closers, each with its last write, and a file is finished when it names nobody. That costs a byte in each row, and no message or record. The salvage still goes by the last writer alone.

The hard part was a writer that dies, since a frame that is rendered again must get its `close`.

- Only a new writer drops a dead one. So the close of a second worker that was already at work does not finish a frame with a missing tile.
- A writer counts as dead if it has neither written the file nor named it as open for a minute. Clients already name their open files, and a new owner gives each the whole minute.
- A writer that empties the file drops all others at once, since nothing of theirs is left. One that lives and writes again is listed again.
- The list has room for 32, and the one that has gone longest without a write makes room.

**A killed job's half frame got `close` too.** The mount now looks at the fate of the process that made the last write, as that closes the file. The word of the close then leaves a mark in the list, which the next writer drops. A failed `WriteFile` does the same.
To go by the last process to close was wrong both ways: a parent that holds a killed job's output closes last, and a killed helper may only have inherited the descriptor. The kernel names a process by a lock owner, which it reuses at once. The new test failed by that, so a second close must also be by the same thread. A job that catches its signal and exits counts as finished, as does any in a mount that cannot see its processes.

| Passed over | Why |
| --- | --- |
| Keep the one name through a truncation | The owner ignores a close that is older than the last change, so the file would never be finished. |
| Go by the client's session | A poll lasts 15 s, so silence shows only after 45. A client that needs no lease stops polling, and a living one may have lost its word. |
| Judge the writers as the watcher asks | A dead machine's half frame would get `close` a minute later. |

**What cannot be told apart.** A writer that starts within a minute of a machine's death or of a change of owner, and does not empty the file, looks like the second of two. Its frame gets `write` and no `close`.

**Tests.** `watch.TestAFileIsNotFinishedWhileItsFirstWriterHasItOpen`, `TestTheLastOfSeveralWritersFinishesAFile`, `TestADeadWritersFrameIsFinishedOnlyByANewWriter` and `mount.TestAKilledJobFinishesNoFile` fail without the fix. `watch.TestAFrameThatIsRenderedAfreshWaitsForNoEarlierWriter` guards the third rule.
