# F51: a watcher hears of a close while another worker still writes

**Open.**

**Found by** a tester, a model, on real mounts.

**How it shows.** A job has a frame open. A second mount writes a tile and closes the file, or calls `truncate(2)`. `shoal watch` says `close`. If the job then closes without another write, that has no event.

**Cause.** An inode names one `Closer`, and each change of its bytes replaces that. It was made for [the salvage](O71-a-forgotten-write-is-published.md), where the same gap is known, and the watcher took it over.

**Weighed, and not built.** To keep the name through a truncation is not enough. The owner ignores a close that is older than the last change, so the file would then never be finished.
A fix needs a list of writers in the inode, each with its last write. That is a new stored format. It also needs a way to drop a dead writer, or a frame that is rendered again on another worker would never get its `close`.

**Test.** `watch.TestAFileIsNotFinishedWhileItsFirstWriterHasItOpen` is marked as expected to fail.
