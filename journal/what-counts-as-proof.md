# What counts as proof, before anything is destroyed

An error is never evidence that data is gone. A store can say 404 for a moment, a proxy can say 200 for the store, and a disk can fail a read and
then give the same sector. After [a flush had destroyed sound files](bugs/T1-a-flush-destroys-what-it-cannot-read.md), we went through each place in the owner, the tier and
the volume that deletes, trims or replaces. [The salvage](salvage.md) gives data up on an operator's word, and has its own page.

| What goes | Where | The proof | If a read or a write fails |
| --- | --- | --- | --- |
| a chunk's old base and layers | `Txn.Packed` | The new pack is stored, and has every byte of them that still shows, read and verified | Only newer bytes are stored, as a layer. Before, the base was released |
| the same, by a truncation, a punch or a purge | `Txn.zero` | A client's change, or an orphan's age | The change fails. A purge passes over that file |
| a patch | `RetirePatches` | Its chunk's flushed version is at or after it | The flush fails |
| a record's bytes | `Recipe.Around` | Every replica that is not declared lost has answered. One at least has read the record and found a wrong checksum, and the others lack it | A failed read, a stopped volume or a silent node is no answer, so the flush waits. Before, the first two counted as damage and as absence |
| the log, up to a position | `checkpoint` | No patch is left up to there, the runs are stored, and the checkpoint is committed | Nothing is trimmed |
| a run, in a merge | `Frozen.Write` | All of it was read, verified and written into stored runs | The run stays where it is, and the changes go above it |
| a run's bytes, in `fsck` | `Snapshot.inspect` | The parity gave bytes with which every block passes its checksum | Nothing is written |
| a pack's chunks, in a compaction | `compact` | Each was verified, and the new pack is stored. The old one goes only when no chunk names it | The chunk stays where it is |
| the count of a pack's dead bytes | `WriteOffPack` | The pack was read, and live chunks in it were damaged. This deletes nothing | A pack that is missing or refused is tried again later. Before, it was written off |
| an object of this owner | `deleteUnneeded` | A committed checkpoint does without it, no audit or overtaken read is running, and a later read of the configuration shows no fence | It is tried again |
| an earlier owner's object | `sweep` | It is listed, is no run of the manifest, and a successful look-up finds no such pack. Then as the row above | A listing that is short, or a look-up that fails, only leaves strays |
| a pack that was never committed | `storePack` | Its record got no position | If the record got one, the pack stays, whatever became of that |
| a journal file | `Volume.recycle` | Each record in it is under a durable floor, is of a dropped stream, or has a durable copy further on | A record that cannot be copied pins its file |
| the watermarks, and the list of clients | `watermark.Unreadable` | They were garbled, or [every GET failed for 30 s](bugs/T14-unreadable-watermarks-stop-flushes.md) while the store answered beside them. They hold no file data | An outage is waited out |
| a cached copy | `cache` | None is needed | It is dropped |

"Stored" means [the store's own answer](bugs/J3-any-200-counts-as-stored.md) to a PUT that carried a checksum.

Two things are still taken on trust. A store that confirms a PUT in due form has the object. And a checksum that fails on every copy of a record will go on failing: the log cannot be kept for ever, since it
shares its volumes with other shards.
