# Which level added which stored field

A reader of old data must know from when each field can be relied on. This is the list as of 0.6.0, and [the formats](../docs/reference/formats.md) say where each part is.

The watermarks say how far each shard's newest segment is committed, and each earlier one that the configuration has not closed.

From level 4, a segment in the configuration can name a **dormant successor**, and a mark in the journal says whether that may wake (`internal/server/journal/successor.go`).
From level 5, a handoff names one before it has started. The configuration that declares it stands for two epochs, and lists its write twice.

From level 4, a key of class `n` is a **publication note**: a rename has put a file in another's place, and the new one may not be in the bucket yet (`internal/server/namespace/publication.go`).
An inode names its project by the number of that project's top folder. A key of class `a` is a shard's usage and allowance in one project, class `b` is a quota with what has been granted of it, and class `j` is the queue of an adoption.
Class `a` also has the least usage since the last recall, and where the adoption ended. An earlier release may drop both.
Class `A` is a project's claim on a file that is counted in another (`internal/server/namespace/claims.go`), and class `J` is a clone or a removal of a tree that is under way.
A key of class `f` is an event that waits for the audit log. An inode has its ACLs, laid out as Linux's extended attributes are.
The summary has the shard's usage, and how far an older release's inodes have been counted.
For snapshots, class `m` is a mark, `v` a past row, `y` its place in the change index, and `z` a piece. While a shard has a mark, each inode, entry and set of extended attributes is followed by the position that wrote it (`internal/server/namespace/past.go`).
A key of class `g` is a range of positions that a salvage has given up. An inode names the position at which a salvage last undid one of its writes, whether it is still short of a lost write, and the other shards on which it has lost names.
From level 5, the note in a checkpoint's seal has version 3, which the salvages of earlier releases refuse.
From level 5, an imported file's inode has a fingerprint of its original's inode number and change time, until its bytes next change (`internal/ops/transfer/side.go`). An imported folder has 2, or an odd number if its original was a mount, or 4 if its entries seem to come from another folder (`internal/ops/transfer/unmounted.go`).
From level 5, a folder's inode can name the removal that is emptying it (`internal/server/namespace/condemn.go`). A removal's row says whether its command has heard the outcome.
From level 5, an inode says whether the holder of its unsaved writes can plead through another node, which such lease was last broken, and when a repair last held its names. The summary has the range of files that deleted snapshots may have left with overwritten bytes.
From level 5, a file with several names has a hash of each one that it has in a project (`internal/server/namespace/stakes.go`), or a count if they are too many, and lists their folders. A shard's summary says whether any of its files may lack that. A clone says whether it has taken over the mark of a lost write, and its job has the path of its source.
From level 5, a file's inode names the client that is writing it, until that has told of its close (`internal/server/namespace/closers.go`).
From level 6, it also lists the earlier writers who have not closed it (`internal/server/namespace/writers.go`). From level 7, each of those has the time at which another has overtaken it, and one without a client stands for all who do not fit.
Release 0.7.0 adds what `fallocate` shows in an inode's `st_blocks`, at any level. It is a hint, which 0.6.0 drops.
From level 5, a client can have an owner store the folders that lead to an immutable tree, and can ask what has arrived in a folder.
An inode also has its fixity, and the position at which it became immutable (`internal/proto/fsop/immutable.go`). From level 5, a file in a folder for publishing names the client that made it, counts its names elsewhere, and lists some of its folders (`internal/server/namespace/outside.go`).

A **layer** is in a pack as a chunk is, with the top bit of its index set. It holds the changed parts of a chunk end to end, and a key of class `d` says where they belong.

A run's seal is the manifest, marked `SHCK`, twice over. Format 1 has it once. From format 3 it names the life that wrote it. From format 2 a file's inode names the folder where it was made, as a hint for fetching ahead.

- **Journal folder, `identity`:** The format's version, the cluster and the volume's id. The version becomes 2 when 0.3.0 or a later release opens the folder, which it does only once no older node answers. Releases before 0.3.0 then refuse it. From format 3, a mark that every free log file is labelled so, and a label of zeros is damage. `internal/server/volume/open.go`.
- **Journal folder, `NNNNNNNN.log`:** Checksummed records of all the segments on the volume, and an index. From format 3 one stream names the life in which the volume last served, and another says if damage may have cost it records. From level 4 a segment's marks list the last 16 places at which its log has skipped, and any position among those that a client saw committed. Files are reused. `internal/server/volume/format.go`.
- **Journal folder, `proof`:** From level 4, one sector that says how far each of the last 24 log files had been synced, and has a sum over the older ones. It is written just after a sync, and before files are freed. The folder's version becomes 3 once the file exists, and from then on a proof that is missing counts as damage. `internal/server/volume/proof.go`.

A cluster's id is odd if `format` made it, and even if a restore did. The upper half of an even id is the generation in the tree's file handles, which is otherwise zero.

Each stored test tree from 0.2.0 on has layers, a lock, and a removed file that is open. From 0.4.0 on they have snapshots, clones, projects with quotas, ACLs, immutable and imported files, and an audit log. From 0.5.0 on they have unclosed and linked files in a folder for publishing.

## Small objects in the bucket

- **`config/current`:** The configuration: `shoal-config\n`, a version byte, and a gzip stream. It is overwritten only by conditional PUT. `internal/proto/config/encoding.go`.
- **`watermarks/CLUSTER`:** The watermarks, for a salvage and for a takeover after a power cut: `shoal-watermarks\n`, a version byte, and a gzip stream. It is overwritten every 2 s, by conditional PUT. `internal/server/watermark/store.go`.
- **`watermarks/CLUSTER-NODE`:** A node's **pulse**, one line that it overwrites every 2 s to show that it runs, or every 14 s while the store throttles, which the line then says. That of a name which is out of use may be deleted. `internal/server/watermark/pulse.go`.
- **`hot/CLUSTER/ZONE/START-NODE`:** A **hot list**: the chunks that a node's readers came back to in a period of 6 hours. It is overwritten every 10 minutes and at a drain, and deleted after 4 days. It is only a hint, and may be deleted. `internal/proto/cache/hotlist.go`.
- **`history/CLUSTER`:** The watermarks' **spare**, which has no marks. It is made with the tree, is overwritten at each start, eviction and change of a setting, and takes the lists of who is shut out while the watermarks cannot be read or written. `internal/server/watermark/spare.go`.
- **`history/CLUSTER-EPOCH-LIFE-COUNT-HASH`:** A life's forebears and revoked credentials, laid out as the watermarks are. There is one for each life and each revocation, and none changes, so they give away a backup that is copied over the bucket. `internal/server/watermark/history.go`.
- **`backup/tree`, `backup/kept/TIME`, `backup/expired/TIME-ID`:** Only in the target of backups, as JSON: the tree's id, and for each backup a checkpoint of every shard, with a checksum. A backup is under `expired` while its objects are deleted. `internal/ops/restore/catalog.go`.
- **`backup/turn`, `config/restoring.backups`:** Only there too. The first says whose turn it is, which names are retired and which packs have damage. The second keeps earlier releases from salvaging the prefix. `internal/ops/restore/turn.go`.
