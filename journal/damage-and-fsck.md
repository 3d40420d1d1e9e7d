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

## Details as of 0.6.0

| Damaged | A program gets | Afterwards |
| --- | --- | --- |
| a cache | the right bytes | The copy is dropped. A full or failing cache disk only causes misses |
| some copies of a journal record | the right bytes | |
| the framing or label of a journal file, on one disk | the right bytes | |
| the same on two disks whose nodes then restart, or on one while another is lost | Calls to the shards that they share wait | The last records may be gone, so `status` asks for a salvage |
| every copy of a journal record's header, when a shard is taken over | The shard waits | Salvage it. It keeps what came before that record |
| every copy of a journal record's data | EIO, in that 4 MiB chunk | The flush keeps the rest of the chunk, and marks just that record's bytes as lost. Overwriting them cures it |
| reads of the journal disks that have a record | a wait | The flush waits too, and keeps the log, until a read works or the disks are declared lost |
| a chunk in a pack, or a pack that is missing or archived | the right bytes while a cache has them, then EIO in that chunk | Flushes store newer bytes as layers over it. Compaction moves the pack's other chunks, and leaves the pack. Put the object back, or overwrite or remove the file |
| a run, within one 4 KiB stripe | the right answer, from the run's parity | `fsck` writes the run afresh |
| more of a run | EIO for what the lost blocks describe | Checkpoints go on, and so does the purging of other files. If a flush needs those blocks, the shard's writes wait from 40% of a journal on, and its other changes from 65%, so that other shards go on. If the shard's own counts are lost it cannot start, and calls to it wait. Only a copy of the object cures either |
| the catalog, which lists a large shard's runs | the right answers, while its owner runs | `fsck` and `shoal stop` write it afresh. Without it no later owner can start |

| It checks | |
| --- | --- |
| the tree | entries against inodes, types, link counts, parents, loops, and sizes against chunks |
| accounts | each pack's live bytes, the queues for purging and compaction, and each shard's totals |
| checksums | every record in the journals, every run, and every pack, read from the bucket. `--skip-data` leaves out the packs |

Each shard is checked as it was at one moment, and deletes no object meanwhile. A disagreement between shards is reported
only if a second look finds it too, and the inode has not changed in between. The report counts the inodes that did change.

- It mends runs, replaces a checkpoint whose seal is damaged, and with `--repair` names. It does not read the caches.
- A damaged file that has been removed is listed, by its inode's number, until it is purged.
- A shard that moves is checked again from its start. One that has no owner for 30 s is reported as unchecked.
- The command keeps every directory in memory, and every file that has a name outside the shard where it was made.

`shoal fsck` lists up to 16,384 problems for each shard, and counts the rest.

`shoal fsck --repair` prints each change as it makes it, with `--json` to standard error, and removes no file. It refuses while a shard is unserved, or has
lost metadata that may hold names.

| It finds | It does |
| --- | --- |
| a name that a rename gave to a file which has lost bytes, and has not been written since | gives the name back to the file that was replaced. The short one goes to `lost+found`, unless it has another name |
| a name whose inode is missing | removes the name, and says that what it stood for is lost |
| a name whose inode was unlinked | gives the inode its link back |
| a file with more or fewer names than its link count | sets the count, so a half-renamed file has both names |
| a directory with several names | keeps the one in its parent |
| an inode without a name, or a loop of directories | puts it in a new folder `/lost+found.N`, under its number. Only root may enter that |
