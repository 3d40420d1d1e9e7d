# A backup that reads only what has changed

**This was built as ef053a0f, and then removed,** because it made two checks fewer, and one of them guards the last copy of a file. [The last section](#why-it-was-removed) says what a second try needs. The rest describes that commit.

A backup with nothing changed took 96 s for 20 million files, beside 105 s for the first. That would be 7 hours for the target's tree. Each backup read every run, and extracted the whole snapshot as a restore would. That is how it knows which packs are needed, and that no chunk still needs the journal.

## Options

| Option | Verdict |
| --- | --- |
| Skip a shard that has not changed. | On a working farm every shard changes every day, so only a benchmark would gain. |
| Store an inventory of each run in the vault. | It was the plan. But what a row needs depends on newer runs that hide it, on its inode in another run, and on the snapshot. It would also be a new kind of object to prune. |
| Send every pack that the checkpoint lists. | It needs no rows at all. But it sends what only other snapshots hold, and no longer checks that each chunk is in its place. |
| Read the runs that are younger than the oldest pack which the vault lacks. | One pack that only an old snapshot holds makes that all of them. |
| Run the same extraction on the inodes that can differ. | It was chosen. Only this one was built. |

## Why that is enough

The extraction judges an inode by its own rows, the mark, and the pieces that its chunks use. The last backup has passed it, and has left the vault with all that it needed. So only these can need anything new (`namespace/delta.go`):

1. **Inodes with a row that differs between the two checkpoints.** Those rows are in the runs that only the new one has. A merge carries old rows over, so the runs that only the old one has are read from the vault, and equal rows cancel.
2. **Inodes that changed between the last snapshot and its checkpoint.** Their rows are the same in both, but the last snapshot did not see them. The old checkpoint's change index and the inodes' numbers name them. Our first sketch missed these.
3. **Pieces that compaction has moved.** That changes one row, under the inode that first stored the bytes, and no row of the clones that use them. Such a piece counts as needed, whoever uses it.

It remains to know that the vault has lost nothing since. A pack that it lacks may be lost, or may never have been needed. So the catalog has one more field: for each shard, a digest of the listed packs that the vault lacked at the end. 0.5.0 ignores it.
A list would survive a killed backup that has added some of those packs, but hourly snapshots could make it many megabytes. With the digest, those shards are read whole once.

The quick way can only succeed. After any doubt, damage or missing object the shard is read whole, and that gives the verdict in the same words as before. Each of the three safety rules has a test that leaves it out and sees a restore fail.
A seeded test makes eight backups of a tree with clones, late links, layers, compaction and other snapshots, and restores each. It passed 60 seeds.
On real processes, a tree of a million files was backed up, changed by an import, a clone and a removal, and backed up twice more with `--keep 1`. The restored tree gave the same `find --json`, and the same bytes in the 1,100 files that had any.

## What it no longer sees

Both of these are faults of the source, which `fsck` and `--verify` still find.

- It does not read the source's copy of an old run that the vault has, just as it never read an old pack. It only checks that both are listed with the same size.
- If a bug dropped a pack's row while an unchanged file still used it, the full extraction would have missed the pack in the source. Now the backup succeeds, and a later prune, which goes by those rows, deletes the pack.

## Figures

The trees were planted with empty files on four shards, so all their bytes are metadata. Three nodes, the command and both buckets shared three cores, on a machine whose load was 130 to 200. Both buckets answered in 50 to 200 ms.

| Backup | 4 million files, 0.6 GiB | 14 million, 2.2 GiB | Its processor time and memory at 14 million |
| --- | --- | --- | --- |
| The first, one run | 24.3 s | 95.6 s | 96 s and 7.6 GB |
| Nothing changed, before (57720707), one run | 24.4 s | 84.0 s | 87 s and 8.3 GB |
| Nothing changed, three runs | 9.9 to 10.6 s | 10.0 to 10.7 s | 0.4 s and 63 MB |
| After 300 new files and a `chmod` of one folder's, one run | 10.6 s | | |

The time no longer grows with the tree. The goal was a tenth of the first backup's, which 14 million files just miss, at 0.11. Eight of the ten seconds are some sixty requests in turn that every backup makes: the test of the target, the turn, the snapshot, the catalog and the snapshot's deletion. We left those alone, since their order is what keeps overlapping backups safe.
What still grows is the two listings, at a request for each thousand packs. Changes that are scattered over old files make it read each run that they touch, up to three times, so a shard whose runs are mostly new is read whole.

## Why it was removed

We first accepted both gaps, as faults of the source that `fsck` finds. But a backup is there for the day on which the source has a fault. A reader, a model, planted the second one, by making a shard miscount the uses of a pack.
The quick backup succeeded, a prune to one backup deleted the pack's last copy, and the restore failed. The whole extraction refuses that backup, and so the earlier one stays.

That reader's cure was to read a shard whole if a pack that the vault holds has lost its row. It refused the planted fault, but 9 to 12 of 16 shards were then read whole in the test of ordinary changes, which allows 8. A working farm frees packs all day, so little would stay quick.

Not tried: leave the backup quick, and have the prune do the whole extraction before it deletes a pack. The harm needs the prune, but the backup would still call itself whole when it is not.
