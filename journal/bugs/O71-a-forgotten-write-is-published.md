# O71: a rename publishes a short file whose write its client does not remember

**Open.**

**Found by** the author of the fix of [O49](O49-fsync-succeeds-after-a-salvage.md), a model, as a limit of its design.

**How it shows.** A client writes and closes a file, and a salvage loses the write. The client changes 2,048 other files, and its rename of the first then succeeds. So does a rename by another client, or by a new mount.
The Go client also keeps only a few thousand names, so it can miss an open file whose name has left both that table and its cache.

**Cause.** A write that no checkpoint describes leaves nothing on the nodes. Only its writer knows of it, and the writer's memory has a bound.

**Fix.** None.

| Passed over | Why |
| --- | --- |
| Forget a write only once it is in the bucket | That would be exact for the writer. No reply tells a client how far a shard's bytes are flushed, and with a long `--flush-after` or a bucket that is down the memory would still need a bound |
| Refuse to rename any file that has not been written since a salvage | Files that were flushed and are whole could never be renamed |
| Have the client keep only its oldest forgotten version for each shard, and refuse by that | It would refuse the same whole files, on every busy worker |
| A larger table | It moves the limit, at a cost in every client's memory |

**Test.** `fsck.TestAClosedFileIsRememberedHoweverManyOthersAreWritten`, marked as expected to fail.
