# X9: another worker can publish a file that has lost unsaved writes (open)

**Found by** a reviewer of the documents, a model.

**How it shows.** With `--save-on-close`, a worker is cut off for over 10 s while another looks at its file. The writer's own rename then gives EIO, but the other's succeeds.

**Cause.** Only the writer knows whether it had unsaved writes when its lease was broken.

**Why it is open.** An owner could mark every file whose lease it has broken. But most of those have lost nothing, and nobody could move the log of a dead worker until it was rewritten. That was reasoned, and not built. [F2](F2-a-detour-outlasts-a-write-lease.md) has raised the cut that it takes from 3 s.

**Test.** `mount.TestNoOtherWorkerPublishesAFileThatHasLostUnsavedWrites`, marked as expected to fail.
