# Importing and exporting a tree

One `rsync` through a mount moved 80 entries a second, since it made 6.8 changes for each, one after another, and each waited for two zones. At that rate 2 billion entries take 290 days.

Unless a table says otherwise, its figures are from three nodes, the object store and the command on four cores of a busy machine, so trust the ratios. The "real tree" has the 181,290 folders,
symbolic links and files of up to 16 KiB of a Debian system and a Go module cache. One entry in seven is a folder. [The manual](../docs/reference/moving-data.md#how-long-it-takes) has the figures of a quiet machine.

## One change for each file

`Create.Whole` runs a write, a `SetAttr` and a close in the record that makes the inode. It calls the code of those changes, so quotas, snapshots, leases and immutability needed nothing new.
A file of over 1 MiB is made without a name, and a link names it last. `Link.Replaces` lets that link take the name from an older copy, with a publication note as for a rename.

| Option | Why not |
| --- | --- |
| Write under the final name, and set the time last | A repeat would see that the file is unfinished, but a renderer would not. |
| Write under a private name, and rename | A killed import leaves names behind, and with shares nobody knows whether their maker is dead. An export must do so, since NFS has no `O_TMPFILE`. |
| An envelope of many changes in one message | It was the first design, and was not built. 256 changes are in flight, so connections and journals already join them into few writes and syncs. In a node's profile, building and staging records took 29%, and an envelope saves none of that. Reading requests took about 4%, and TLS and sockets about 18%, journals included. |

The limit is thus 256 changes for each commit's time, which is 50,000 a second at 5 ms, or else the nodes' processors. Four cores made 13,000 entries a second, so the guess for 32 was 40,000.
They made 20,000, with about a third of the cores busy, so a change took some 13 ms. Why is not known. The suspects are the one disk that all six journals sync, and that a node builds one client's records on one goroutine.
More changes in flight, by an envelope or by several clients in one command, are the next thing to try.

## Small folders share a shard

A folder on a random shard costs a transaction of two phases. An import knows each folder's size before it makes it, so it keeps small ones with their parent, in clumps of up to 512 entries.

| Real tree, two runs each | Seconds | Nodes' processor-seconds |
| --- | --- | --- |
| Every folder on a random shard (fe955084) | 15.4, 18.5 | 39.6, 44.7 |
| Clumps | 14.0, 14.1 | 29.8, 33.8 |

An empty folder counts as 16 entries, so at most 32 folders that may be busy later share a shard. Files from 4 MiB on go to any shard, or one folder of frames would load only three journals.
With journal disks held to 50 MiB/s, 40 frames went in at 47 MiB/s on three nodes, as fast as 40 `dd` through a mount, and at 81 of a possible 100 on six. One lone file has only its shard's three journals, and made 38 of 50.
Six later runs on six nodes, with three cores of a far busier machine, made 62 to 79. Three of them alternated with the code from before the fingerprints, and made 69 to 79 against its 68 to 76.

## Giving way

Turns at the journals already keep an import from starving others, but not from making them queue. Delay alone cannot tell an import whether anybody else is in its queue. So its changes say that they are in the background,
and a reply says whether the node has lately had any other. Only then does the client hold its window to where a change takes 1.5 times as long as alone.

The measure is a mount that writes 16 KiB every 2 ms, with journal disks held to 70 MiB/s. Alone, a write takes 1.1 ms, and 6 to 7 ms at the p99.

| Beside an import of | Giving way | Median, ms | p99, ms | Imported in 6 s |
| --- | --- | --- | --- | --- |
| the real tree | no | 9.9 | 28 | 80,285 entries |
| | yes | 1.4 | 5 | 14,436 |
| frames of 15 MiB | no | 2.4 | 1,573 | 24 entries |
| | down to two writes of 1 MiB (bdd28b80) | 31 | 207 | 26 |
| | down to one write of 128 KiB | 5.4 | 13 | 18 |

The first version was wrong to think that a small window is enough: two large writes fill a slow disk. Clients that only read do not count, since a render always writes too. An export does not give way.

## Shares and hard links

A share has the folders whose paths hash to it. Shares never talk. Each sets a folder's attributes after its own changes there, so the last one leaves the right time.

| Option for a file whose names are in several shares | Why not |
| --- | --- |
| Deal files out by inode number | Machines that see other numbers, as over SMB, would silently leave files out. |
| Every share calls `stat` on every file | The old server is the slowest part, and would do its work once for each share. |
| Meet in a hidden folder of links | Nobody knows when to remove it, and link counts are wrong until then. |
| Leave the joining to a last pass on one machine | A share's success would not mean a right copy. |

So a share that lacks names lists the source's folders again, and finds them by the numbers in the entries. It then sees to all the names, and each change is conditional, so racing shares agree. A list of changed paths needs the same search.

## Cold exports

The first guess was that reading in the order of inode numbers would do, since a cache node reads ahead when it sees a pack being walked. But 256 reads arrive before the first GET returns, and each makes its own.
Now the command first names a folder's small files to their owner, which fetches those that are together with one GET.

| 47,039 entries in 2,782 folders, to memory, with the bucket at 50 to 200 ms | GETs | Seconds, cold | Seconds, warm |
| --- | --- | --- | --- |
| In order of inode (bdd28b80) | 13,180 | 11.0 | 1.6 |
| With `Preload` | 4,133 | 5.6 | 1.8 |
| The same, with 256 folders at once in place of 64 | 4,791 | 6.3 | 1.7 |

To ext4 the warm export took 8.6 s, where `cp -a` and a sync took 4.9 s. It syncs each file before its rename, since a power cut could otherwise leave zeros under the right size and time.

## What a repeat trusts

Size and modification time miss a file that was rewritten with its time put back. So bytes are compared unless the copy has the fingerprint of its original's inode number and change time. Asking which of the two changed last was [not enough](bugs/O113-a-touched-copy-hides-new-bytes.md).
A file is also read only once the clock's tick of its last change is over. Neither command takes leases on what it walks, so a killed one holds up no writer.

[The four rules](transfer-rules.md) say what else a job must be sure of.

## The switches

| Switch | What it gains | Why it is off |
| --- | --- | --- |
| `--delete` | A repeat ends with the same tree. | A wrong path would destroy files that are nowhere else. |
| `--verify` | It finds damage that has moved no change time. | It reads both trees whole, which takes days for 2 PB, where a plain repeat takes hours. |
| `--trust-modes` | A tree can be read through NFS 4 or SMB. | Those hide POSIX ACLs, so a copy may let in somebody whom the old server kept out. |

## A fault that it found

Four parallel writes of 1 MiB got EDQUOT under a quota of 5 MiB. A write is charged for its chunk up to its own end, so they had asked the bank for 1, 2, 3 and 4 MiB. A refusal then counted although the others had
meanwhile made the need smaller. It now counts only while the need is as large.

## Details as of 0.6.0

These are the ranges of three runs, with six nodes, their bucket and the command on one machine of 32 cores and one disk.
The tree has 1.1 million entries, which are copies of the folders, links and files of up to 16 KiB of a Debian system and a Go module cache. The source was in memory. The repeat was timed without the comparison of bytes that a tmpfs or a fresh file gets.

| Import | Rate |
| --- | --- |
| The tree, in entries a second | 18,600 to 20,100 |
| A repeat with nothing changed | 187,000 to 193,000 |
| 100 frames of 15 MiB, in MiB/s | 222 to 327 |

Every byte goes to three journals, so the nodes together take at most a third of what their journals can write. With journals held to 50 MiB/s, six imports of 40 frames reached 62% to 79% of that, with six nodes on three cores of a busy machine.

While other clients write, an import keeps only as many changes under way as the cluster takes without a queue. It goes back to full speed a few seconds after they stop.
To hold an import or an export back further, use `shoal slow` on its host.

An export reads each folder's files in the order in which they were made, which is that of their packs.

An import is an ordinary client that keeps no state but the two trees (`ops/transfer`). One record makes a small file with its bytes and its attributes (`server/namespace/whole.go`).
A large file, or one that replaces another, is made without a name, and a link names it last. An export is the same walk with the two sides swapped.
Each copy keeps a fingerprint of its original's inode number and change time, and a repeat compares the bytes unless that still matches.
