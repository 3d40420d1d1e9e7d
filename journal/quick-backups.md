# A backup that decodes only what has changed

This came with 0.6.0, and was deleted for [W107](bugs/W107-a-backup-succeeds-and-does-not-restore.md). Its code is in 9fe1c195.

A backup with nothing changed took 96 s for 20 million files, beside 105 s for the first. That would be 7 hours for the target's tree. Each backup read every run, and extracted the whole snapshot as a restore would. That is how it knows which packs are needed, and that no chunk still needs the journal.

## Options

| Option | Verdict |
| --- | --- |
| Skip a shard that has not changed. | On a working farm every shard changes every day, so only a benchmark would gain. |
| Store an inventory of each run in the vault. | It was the plan. But what a row needs depends on newer runs that hide it, on its inode in another run, and on the snapshot. It would also be a new kind of object to prune. |
| Send every pack that the checkpoint lists. | It needs no rows at all. But it sends what only other snapshots hold, and no longer checks that each chunk is in its place. |
| Read the runs that are younger than the oldest pack which the vault lacks. | One pack that only an old snapshot holds makes that all of them. |
| Extract the inodes whose rows differ, and believe the shard's list of packs for the rest. | It was built as ef053a0f, and removed. See below. |
| The same, but read a shard whole once a pack has left its list. | It was a reader's cure. But 9 to 12 of 16 shards were then read whole after ordinary changes. |
| The same, but have the prune extract everything. | It was not built. The backup would still call itself whole when it is not. |
| Check each pack's count of live bytes against the rows that changed. | It was not built. It needs a sound count to start from, so a backup would have to record that it had one, or refuse a tree whose files are all there. |
| Ask each doubtful pack who may use it, and read no old run. | It was built, and accepted a spoiled run, which is [B60](bugs/B60-a-repeat-misses-damage-in-both-buckets.md). |
| The same, but read a share of the old runs each time. | It was not built. A backup would still call itself whole for some nights. |
| The same, but fetch and check every run. | It was chosen. |

## The first try lost a last copy

A reader, a model, made a shard miscount the uses of a pack, so that it freed one which an unchanged file still used. The quick backup succeeded, a prune to one backup deleted the pack's last copy, and the restore failed. We had accepted that as a fault of the source. But a backup is there for the day on which the source has a fault.

**Our second wrong guess was that the whole extraction was safe from this.** It refused only once the source had deleted the pack. Until then it succeeded, and the prune, which goes by the lists, deleted the vault's copy. Release 0.5.0 has that gap. A backup now refuses a pack that is needed and not listed. It sends the pack first, so the bytes are in the vault.

## Why the second is safe

A chunk's checksum covers its inode's number, and each pack ends with an index of its chunks. So a pack itself says which inodes can have any use for it, whatever the shard has counted. That takes one small GET.

Every backup of level 6 has shown that its snapshot needs only packs that its checkpoint lists. Call such a pack **settled** if the new checkpoint lists it too, both buckets have it in one size that is enough for its chunks, and no backup has noted damage in it. The restore's own extraction is run on these inodes (`restore/changes.go`):

1. **Those with a row that differs between the two checkpoints.** `tier.Differences` reads the runs that only one of them has. The first try looked only for new rows, and would have missed a row that came back because a merge had dropped its tombstone.
2. **Those that changed between the last snapshot and its checkpoint.** Their rows' stamps and the inodes' numbers name them.
3. **Those in the index of each pack that is not settled.** That covers a pack that was freed, lost by either bucket, moved by compaction, or never sent. Their pieces count as needed, since clones may use them.

Any other inode has the rows that the last backup has passed, and needs only settled packs. So the whole extraction would neither send nor refuse anything for it, and the new list is shown to be whole in its turn.
The quick way can only succeed. After any doubt the shard is read whole, and that gives the verdict.

Nothing new is stored. The catalog's level says whether its lists were checked. No backup builds on one of level 5, and a prune that keeps such a one first extracts from it the inodes that each doomed pack names.

## As strict as release 0.5.0

Every repeat fetches all the source's runs, 256 MiB at a time, and checks them with the code of the whole extraction. It reads the source's copy because 0.5.0 did. The vault's alone would hide damage to the live tree, and both would double the bytes.

| What 0.5.0 refused | How a repeat finds it |
| --- | --- |
| A run that is missing, archived, cut short, or damaged beyond its parity | It fetches each. At first it only compared sizes. |
| A needed pack that the source lacks, or that must be sent and is damaged | The pack is not settled, so its users are extracted. |
| A row of an inode that cannot be decoded, or a chunk that needs the journal | The row differs from the last backup's, or that backup has passed it. |
| Any of these in a row that the last checkpoint had, but its snapshot did not see | It looks at the stamp of each inode and chunk as the runs go by. At first it believed the change index, and with an entry missing there it made a backup that lacked a pack. |
| A mark, a summary, a pack's count, an account or a bank that cannot be decoded | It decodes them all. At first it passed over a bank unless the project's top had changed. |
| A snapshot that is deleted or torn | It opens the mark. |

One case differs. A faulty row may point into a pack whose index does not name its inode, so that the file cannot be read in the source either. If that pack was already in the vault, both releases accept the row. Should the pack be lost later, only the whole extraction refuses for that file's sake.

## What neither sees

- Neither reads an old pack, or the vault's copy of an old run, if both buckets list it in one size. Flipped bits there are left to `fsck` and `--verify`.
- No row has a pack's exact size, only the bytes of its chunks. A pack that both buckets have cut alike passes if it has lost less than its index and labels take. In 0.5.0 any such pack passed.

## Tests

Each rule has a test that leaves it out and sees a restore fail, and the reader's case is among those. A seeded test makes seven backups of a tree with clones, late links, layers, compaction and other snapshots. It deletes and cuts objects in the vault, kills backups and prunes, and at last miscounts or harms the source. The last verdict must be that of `--verify`, and the restored bytes those of the last backup that succeeded.

## Figures

Three nodes, the command and both buckets shared four cores, on a machine whose load was about 200. Both buckets answered in 50 to 200 ms. The tree has 20 million empty files on four shards, so its 3.1 GiB are all metadata.

| Backup | Time | Processor time | Memory |
| --- | --- | --- | --- |
| The first, one run | 123.4 s | 137 s | 7.1 GB |
| Nothing changed, reading no old run (b313bf27), one run | 9.3 s | 0.5 s | 70 MB |
| Nothing changed, checking every run and decoding each inode's stamp, two runs | 13.6 and 14.6 s | 16 to 17 s | 470 MB |
| **Nothing changed, with a look at a row's last bytes first, three runs** | **11.7 to 12.2 s** | 8.2 to 8.7 s | 460 MB |
| After an import, a clone and a removal of 4,400 entries in all, with a `--keep 1` that deleted 8 backups, one run | 18.9 s | 9.1 s | 380 MB |

So a repeat takes 0.095 to 0.099 of the first, which only just meets the aim of a tenth. About 9 s of it are some sixty requests in turn that every backup makes: the test of the target, the turn, the snapshot, the catalog and the snapshot's deletion. Their order is what keeps overlapping backups safe.

The last backup was restored. Both trees counted 20,008,333 entries, the imported and cloned files had the same bytes, and `shoal find --share 1/16 --json` gave the same 1.37 million lines.

## What stands in the way

- **A small tree gains nothing.** With a million entries on the usual 1,024 shards, the first backup took 25.6 s, and repeats 25.6 and 26.1 s, where a repeat that read everything took 22.2 s. The shards go 64 at a time, and each waits for a flush and about a dozen requests. The snapshot alone rewrites each shard's newest run, so 82 of 237 MiB were sent again.
- **A pack that neither bucket has cannot be asked.** If only an hourly snapshot held it at the last backup, and it has been freed since, its shard is read whole. Nothing else tells that from a pack which the vault has lost and the source has freed by mistake. A farm that deletes files all day under hourly snapshots will often meet this. The first try's digest of the packs that the vault lacked would settle it, at the price of a new field in the catalog.
- **A repeat fetches all metadata.** Here that came over loopback. At 10 Gbit/s, the target's 0.5 TB would take 7 minutes, by arithmetic. On a thin link the ratio is worse, since the first backup fetches the runs only twice. Files with data have chunks too, whose stamps are decoded in full, and that was not timed.
- The two listings still take a request for each thousand packs.
