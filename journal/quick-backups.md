# A backup that reads only what has changed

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
| Ask each doubtful pack who may use it. | It was chosen. |

## The first try lost a last copy

A reader, a model, made a shard miscount the uses of a pack, so that it freed one which an unchanged file still used. The quick backup succeeded, a prune to one backup deleted the pack's last copy, and the restore failed. We had accepted that as a fault of the source. But a backup is there for the day on which the source has a fault.

**Our second wrong guess was that the whole extraction was safe from this.** It refused only once the source had deleted the pack. Until then it succeeded, and the prune, which goes by the lists, deleted the vault's copy. Release 0.5.0 has that gap. A backup now refuses a pack that is needed and not listed. It sends the pack first, so the bytes are in the vault.

## Why the second is safe

A chunk's checksum covers its inode's number, and each pack ends with an index of its chunks. So a pack itself says which inodes can have any use for it, whatever the shard has counted. That takes one small GET.

Every backup of level 6 has shown that its snapshot needs only packs that its checkpoint lists. Call such a pack **settled** if the new checkpoint lists it too, both buckets have it in one size that is enough for its chunks, and no backup has noted damage in it. The restore's own extraction is run on these inodes (`restore/changes.go`):

1. **Those with a row that differs between the two checkpoints.** `tier.Differences` reads the runs that only one of them has. The first try looked only for new rows, and would have missed a row that came back because a merge had dropped its tombstone.
2. **Those that changed between the last snapshot and its checkpoint.** The old change index and the inodes' numbers name them.
3. **Those in the index of each pack that is not settled.** That covers a pack that was freed, lost by either bucket, moved by compaction, or never sent. Their pieces count as needed, since clones may use them.

Any other inode has the rows that the last backup has passed, and needs only settled packs. So the whole extraction would neither send nor refuse anything for it, and the new list is shown to be whole in its turn.
The quick way can only succeed. After any doubt the shard is read whole, and that gives the verdict.

Nothing new is stored. The catalog's level says whether its lists were checked. No backup builds on one of level 5, and a prune that keeps such a one first extracts from it the inodes that each doomed pack names.

## What it does not see

- It does not read the source's copy of a run that both checkpoints have, just as it never read an old pack. It checks that both buckets list it in one size, which is at least what the manifest gives. At first one size in both was enough, and a tester, a model, cut both alike and got a backup that could not be restored. Flipped bits in either copy are left to `fsck` and `--verify`.
- No row has a pack's exact size, only the bytes of its chunks. A pack that both buckets have cut alike passes if it has lost less than its index and labels take.
- The second kind of inode rests on the change index. If that lacked an entry, the third kind would still find any pack that the vault lacks. It would take a second fault, in the same file, to get past both.

## Tests

Each rule has a test that leaves it out and sees a restore fail, and the reader's case is among those. A seeded test makes seven backups of a tree with clones, late links, layers, compaction and other snapshots. It deletes and cuts objects in the vault, kills backups and prunes, and at last miscounts or harms the source. The last verdict must be that of `--verify`, and the restored bytes those of the last backup that succeeded.

## Figures

Three nodes, the command and both buckets shared four cores, on a machine whose load was 90 to 150. Both buckets answered in 50 to 200 ms. The tree has 20 million empty files on four shards, so its 3.1 GiB are all metadata.

| Backup | Time | Processor time | Memory |
| --- | --- | --- | --- |
| The first, one run | 128.8 s | 139 s | 7.0 GB |
| Nothing changed, three runs | 8.8 to 8.9 s | 0.4 s | 69 MB |
| The same with `--keep 1`, one run | 11.5 s | 0.5 s | 80 MB |
| After an import, a clone and a removal of 8,000 entries in all, with `--keep 1`, one run | 15.4 s | 0.8 s | 100 MB |

So a repeat takes 0.07 of the first. Nearly all of it is some sixty requests in turn that every backup makes: the test of the target, the turn, the snapshot, the catalog and the snapshot's deletion. Their order is what keeps overlapping backups safe.

## What stands in the way

- **A small tree gains nothing.** With a million entries on the usual 1,024 shards, the first backup took 25.6 s, and repeats 25.6 and 26.1 s, where a repeat that read everything took 22.2 s. The shards go 64 at a time, and each waits for a flush and about a dozen requests. The snapshot alone rewrites each shard's newest run, so 82 of 237 MiB were sent again.
- **A pack that neither bucket has cannot be asked.** If only an hourly snapshot held it at the last backup, and it has been freed since, its shard is read whole. Nothing else tells that from a pack which the vault has lost and the source has freed by mistake. A farm that deletes files all day under hourly snapshots will often meet this. The first try's digest of the packs that the vault lacked would settle it, at the price of a new field in the catalog.
- The two listings still take a request for each thousand packs.
