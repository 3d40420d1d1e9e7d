# Damage, fsck and salvage

Only the chosen designs were built. Each comparison is reasoning.

## One bad chunk must not stop a shard
A flush that cannot read a chunk cannot trim the log, and a full journal stops every shard on that volume.

| Option | Verdict |
| --- | --- |
| Skip the chunk | The log is still pinned |
| A "lost" flag in the chunk's state | Every reader must learn it, and the chunk's sound bytes are thrown away |
| Store the chunk with wrong checksums on the lost blocks | The first choice. It [destroyed sound data](bugs/T1-a-flush-destroys-what-it-cannot-read.md), and [new bytes too](bugs/T2-overwriting-a-damaged-file.md) |
| Store only what is newer, as a layer, and keep the reference | Chosen. Only a record that is damaged in every journal is marked as lost, by its exact range |

[This page](what-counts-as-proof.md) lists what each deletion takes as proof.

Compaction writes off the dead bytes of a pack whose live chunks it cannot read. Otherwise that pack stays the emptiest
for ever.

## Parity in runs
A small shard is one block. One flipped bit there would keep it from starting, and programs would wait rather than get EIO.
A second copy of each run would double the PUTs. Correcting a bit from the CRC alone would turn some larger damage into
wrong metadata. So each run ends with the XOR of its 4 KiB stripes, and the block's checksum confirms a repair. Stripes
rather than blocks, because the index that gives the blocks' bounds may be the damaged part.

Beyond that, a checkpoint leaves the damaged run where it is and writes above it. Dropping it would bring older values back.

## fsck on a changing tree
A walk from the root needs a call for each directory, misses what no name leads to, and races with renames. A snapshot of
all shards at one moment would stop the cluster. So each owner checks a snapshot of its own shard, where all must agree
exactly, and sends only what spans shards. A mismatch there counts if the inode's version is the same before and after a
second search for its names, and no unfinished transaction mentions it. The price is that an inode that never rests is not
checked, and that a changing tree has its entries read twice.

## Salvage
A checkpoint's manifest was only in the journals, so losing them left a bucket of objects that nothing described. A
manifest object would add a third PUT to each flush. It now rides at the end of the checkpoint's last run, which is put
after the others. A merge always keeps its first entry, so that there is such a run.

Shards go back to different moments, so salvage is never automatic. Positions jump by 2³², since a dangling entry would
otherwise come to name a new file. [Salvage](salvage.md) has what was wrong with the first version, and the design that replaced it.

## Repairing names
At first fsck only named what a salvage had left half done. That was worse than it looked. A name without an inode could
not be removed, and one whose inode was unlinked made `unlink` plan again for ever. Removing the spare name of a
half-renamed file purged the file.

| Option | Verdict |
| --- | --- |
| Let `unlink` pass over a missing inode | Done, since an inode that is gone never comes back. It is not enough: the kernel looks a name up before it unlinks it, and the link counts stay wrong |
| Show a stand-in inode for such a name | Every reader would need a case for it, and it cures only that one fault |
| Repair offline, inside `salvage` | Needs a second way to read and write shards, and to resolve their intents |
| Repair from fsck's second look, through the owners | Chosen. Each repair is one record on one shard, and is made only if the inode's version or the entry is still as seen |

Loops come last, because correcting a parent can close one. A link count is never set while names may be hidden in a shard
that is unserved or damaged: one that is too low loses the file later.
