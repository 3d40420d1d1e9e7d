# E204: `close` comes early for a temporary file or with 34 writers, and never over NFS

**Found by** two testers, both models, on real mounts.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A file of `O_TMPFILE` that was linked before its first write got `close` while it was open and empty. | Its create did not promise a close. | It now does. |
| 34 workers each wrote a tile. `close` came while the first still had the frame open. | The inode listed 33, and dropped the oldest. | It lists 257. Beyond that the oldest are merged into one unnamed writer, who stays until nobody has had the file open for a minute. |
| A frame that was written through Ganesha got no `close`. | Ganesha kept a descriptor. | [Its settings](E214-ganesha-keeps-a-descriptor.md) now have it close that. |

A count of the unlisted writers was passed over, since a close can be told twice. A row for each writer would be exact at any number, but every purge, backup and check would have to know it.

**Cost.** A file that 256 workers have open and have written has about 5 KB more in each write's record, where it had at most 0.6. With more writers than that, `close` is a minute late, and a reader that keeps the file open delays it too. The longer list needs level 7.

**Tests.** `mount.TestATemporaryFileThatIsNamedBeforeItsFirstWriteIsNotFinished`, `watch.TestAFrameIsFinishedByTheLastOfManyWriters`, and [the model](../watching.md#has-the-writer-finished).
