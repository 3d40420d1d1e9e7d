# Seeing what fills the tree

A tester, a model, could not learn the size of a shot or of an artist's files. `find` on a mount made 5,000 entries a second, which is five days for two billion. `du` of one folder with a million files had not ended after 150 s. Yet `shoal export --dry-run` made 65,000 a second, so the nodes were not the limit.
`shoal du` and `shoal find` now walk as an ordinary client without leases (`ops/walk`, `ops/inventory`). They add no message and no stored format.

## Why the export does not use this walk

The plan was one walker for all three. But the export pairs two trees, and holds each folder whole, since it must know all of a listing before it deletes. That would have cost `du` memory for each entry of a large folder. So they share only the listing of a large folder in parts, the turns that go deep before they go wide, the choice of a share, and the patterns.
We looked again later. What the two do not share of the descent is about ten lines, and the rest of the export's walk is pairing, so one walker would be more code.
Listing in parts took a cold dry run over one folder of 500,000 files from 13.5 to 10.1 s, in one run. The export does not use the window below: its own reads would slow the probes, and we have not measured that.

| Problem | What the walk does | What lost, unbuilt |
| --- | --- | --- |
| A folder's pages come one after another. | Cookies are hashes, so the first page tells how many there are. It lists up to 32 ranges at once. | A new request for a range would save under a page in four, but needs a gate. |
| Each share of an export lists every folder, and here listing is all the work. | A share skips another's folder if its link count shows no subfolder. Each of four took 2.2 to 2.5 s, beside about 7 s for the whole, and had 25% of the entries. | Whole subtrees at a fixed depth are as uneven as the shows. |
| GNU's `du` charges a linked file to the folder that it meets first, which in parallel is chance. | Each folder counts it once, as `du -s` of that folder would. Shares cannot know of each other's names, so `du` says how many files that may concern. | Dividing a size among its names gives figures that no other tool confirms. |
| JSON and Parquet strings must be UTF-8. | Such a path has its exact bytes in a second field. | Escapes in the one field would make every reader undo them. |

## Giving way

Our wrong guess was that a client in the `Background` is background work. That flag holds back only changes. The first version (3c91c3bd) kept 256 listings in flight, since a slow bucket needs that many. Beside a warm walk of four million files, a worker made a folder every few milliseconds:

| Calls in flight | Median `mkdir` | Its p99 | The walk |
| --- | --- | --- | --- |
| no walk, three runs | 4 to 5 ms | 16 to 83 ms | |
| 256, two runs | 47 to 50 ms | 865 to 1,385 ms | 10 s |
| 16, two runs | 30 to 35 ms | 120 to 183 ms | 12 s |
| 4 to 256, set by a probe; one run | 15 ms | 51 ms | 12 s |

A listing's time cannot tell a queue from the bucket. So every 10 ms the walk asks again about a folder that it has just listed, and closes its window if that is slow. On the tree of small folders below, the median fell from 71 to 10 ms, and the walk beside that worker took 20 s in place of 10.
Alone, a cold walk of that tree went from 7 s to 11 or 12. The probe sees a node's processor and network. It does not see that a walk pushes others' metadata out of the caches, which we did not measure.

## Figures

Three nodes with 256 MiB of memory cache and of disk cache each, the bucket and the command all shared four cores. Other work kept the machine's load at 50 to 110 on 32 cores, so each figure is rough, and is of one run. "Cold" follows a restart with empty caches, and a bucket that answers in 50 to 200 ms.

| Tree | Command | Cold, entries a second | Warm | Most memory |
| --- | --- | --- | --- | --- |
| A snapshot with 1,034,131 entries, 52,611 of them folders | `du` | 95,000 | 136,000 and 142,000 | 54 MB |
| | `find` | | 124,000 | 48 MB |
| | `find --json` | | 78,000 | 52 MB |
| | `find --parquet` | | 114,000 | 206 MB |
| One folder of a million empty files | `du` | 131,000 | 192,000 | 47 MB |
| The same in a snapshot | `du` | 83,000 | 94,000 | 43 MB |
| A million empty files in 5,000 folders | `du` | 138,000 | 235,000 | 47 MB |
| | `find --parquet` | | 156,000 | 224 MB |
| Four million, which did not stay in the caches | `du` | 111,000 | 138,000 | 51 MB |
| | `find --parquet` | | 104,000 | 220 MB |

The goals were 20,000 cold and 100,000 warm. One huge folder in a snapshot misses the second. So did JSON, until its lines were put together by hand. On a million planted files and three busy cores, that took it from 105,000 to 137,000 a second up to 166,000 to 170,000, in three runs each and beside other changes to the nodes. The command's processor time fell from about 7.1 to 4.4 s. All these trees were made in one go, so their inodes lie close together and on their folders' shards. A tree that has grown for years will be slower from the bucket.
`du` also keeps each line that it prints: 52,611 of them took it to 137 MB. A row of Parquet took 18 bytes, and the library and the commands added about 10 MB to the program.

## Agreement

The first tree is ten clones of an imported one, with 3% hard links, sparse files, four owners, and names with newlines, escapes and bytes that are not UTF-8. GNU's `find` read its snapshot through a mount.
The first version's `find --json` and `du` each ran while the cluster grew from three nodes to six, lost a node and shrank again. Every entry's path, type, size, blocks, owners, mode, links and time agreed, as did the totals of all 52,611 folders. GNU's `du` gave the same total for one clone.
With the window, both gave the same output through the same faults. Four shares together gave each path once, and DuckDB read the same paths, sizes and owners from the inventory.

A later run had a new tree of that kind, with 1,020,131 entries, 57,550 names of linked files and 10,000 sparse files. `find --json` ran four times and `du` six, back to back, while the cluster grew to six nodes, lost one, and shrank. All outputs of each were the same.
Every entry agreed with GNU's `find`, and so did the totals of all 40,641 folders. GNU's `du -sb` gave our total plus the lengths of the symbolic links, which we leave out. Its count of blocks is 0.3% above our STORED, since it also rounds each file up to 512 bytes.

| That snapshot, on four cores at a load of 90 | Warm, entries a second | Cold, one run | Most memory |
| --- | --- | --- | --- |
| `du`, three runs | 124,000 to 179,000 | 113,000 | 64 MB |
| `find`, three runs | 99,000 to 146,000 | 98,000 | 60 MB |
| `find --json`, one run | 91,000 | | 63 MB |
| `du` and `find` of a tenth of it, one run each | 146,000 and 128,000 | | 52 MB |
