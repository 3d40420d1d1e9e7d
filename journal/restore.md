# Restoring to a new prefix

## The problem

Up to 0.3.0 a restore was a copy of the backup over the bucket, made with any tool. The restored tree kept the id, the authority, the object names and the inode numbers of the run that it undid.
Every way in which that run could reach it needed a trick of its own. Testers found more than a dozen, and five stayed open:

| Bug | What was left | The trick that could not finish the job |
| --- | --- | --- |
| [S8](bugs/S8-salvage-brings-back-a-revoked-credential.md) | A revoked credential worked again. | Revocations in the history, and a list beside the admin credential |
| [O40](bugs/O40-a-restore-uses-inode-numbers-again.md) | An old file handle opened another file. | Skipping 2^33 positions, and counting foreign lives |
| [O42](bugs/O42-the-way-back-without-watermarks.md) | A salvage took the undone run's checkpoints. | Sampling seals, and comparing their times |
| [O31](bugs/O31-a-node-outlives-a-restore.md) | A late DELETE removed a restored object. | Skipping to a random epoch at each start |
| [O27](bugs/O27-salvage-with-no-lineage.md) | Nodes started on half a backup. | Waiting for `shoal start` if the history showed a restore |

They have one cause. Shoal took no part in the copy, so it had to guess afterwards that there had been one, from objects which the copy might have deleted.

## The design

`shoal restore` makes a new tree. It has a new prefix, so no request and no checkpoint of the old run is in it. It has a new id and authority, so no credential, client or journal folder fits. Its configuration is written last.

1. It reads all of the source's metadata, and lists its packs. Every refusal but that of a damaged pack comes here, before anything is written.
2. It claims the target with `config/restoring`. Without that, a half-filled target looks like a tree that has lost its configuration, and the advice for that is a salvage.
3. It copies the runs and packs that the checkpoints need. Each is checked before it is stored, so a repeat can pass over whatever the target has in full size.
4. It adds one run to each shard, which drops the locks and carries a new seal.
5. It writes the configuration, deletes the claim, and issues the credentials.

A pack is checked against the places that the metadata gives for its chunks, and not only against its own index. Release 0.2.0 used names again after a restore, so a pack can be sound and yet be another run's.

The source is one checkpoint for each shard, and nothing else in the package knows where those come from.

## Choices

| Question | Chosen | Passed over |
| --- | --- | --- |
| Where a mount learns the generation | From the cluster's id. Every release has drawn odd ids, so a restore draws an even one, whose upper half is the generation. | A field in the configuration was the first plan. A planner of 0.3.0 drops fields that it does not know, a salvage would need a copy, and a mount must know it before the cluster answers. |
| The new tree's level | It is the source's. So the same command is the way back from an upgrade, and 0.3.0 runs the result. | The newest level would need a second procedure for the way back. |
| Runs | They are copied as they are, with one more on top. | Writing all afresh through a store would merge each key several times, or hold a shard in memory. |
| Removed files and kept answers | They are copied, and the new owners drop them within minutes. No client of the new tree can name either. | Purging in the command would be a second caller of the purge's rules, to save a few minutes of files. |
| The epoch of the added run | Each attempt draws one of 2^32, all below the tree's first. | With a fixed epoch, a killed attempt's late PUT replaces the next one's run, whose blocks have other checksums. |
| Telling a repeat from a second rollback | The first life's id is a hash of the source and the new id. Once a node has joined, the target is simply not empty. | Going by the cluster's id alone would answer "done" to an operator who wants to go back again. |
| Copying | It goes through the command's machine, up to 1 GiB at a time. | The store's own CopyObject would be faster, but checks none of our checksums and cannot cross stores. |
| A damaged pack | It is named and refused, unless `--accept-loss` is given. | Always refusing would let one rotten object make a whole backup useless. Lost metadata is always refused. |

## What went

The skipping of positions and of epochs, the count of foreign lives, the recall of revocations at a start, and the check of the list beside the credential are gone. The history stays, and now refuses a bucket that is behind it.
A copy that also deletes the history cannot be noticed. Journals and clients of the undone run are then still refused by their lives.

The list of revocations itself stays, because it is the fix of [O53](bugs/O53-a-revoked-file-is-issued-again.md). A stored `Skip` is still made, and a salvage still passes over undone seals, since existing trees have both.

## Measured

Release 0.3.0 wrote 240 files on 256 shards, 437 MiB in 132 objects, and stopped. On loopback, with 1 to 2 ms of latency and a loaded machine, the restore took 1.2 s.
Another was killed after 5 and after 27 packs, and the three attempts together stored each of the 92 packs once. Both trees had the source's bytes, inode numbers, modes and times, one under this release and one under 0.3.0.
Nothing larger was tried. One machine at 1 GB/s would need 23 days for 2 PB, so a tree of that size needs the work shared among machines.

## Left

- A mount of 0.3.0 gives every handle the generation zero, also on a restored tree. A mount keeps its generation through `shoal remount`, since the kernel would take each inode for a new one.
- The root's handle opens the new root, since the kernel makes that inode itself.
