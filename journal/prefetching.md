# Prefetching folders and small files

## The problem
A program opens one file after another, and each folder is on another shard. So a cold start of Python was about 200 GETs in a row, 27 s, and `find`
over 100 folders took 14 s. No single GET was slow, and nothing was short of capacity.

## Who looks ahead
Only the chosen design was built. The others are reasoning.

| option | verdict |
| --- | --- |
| The client lists and reads ahead. | It knows the program's path, but not what is cold. It would take leases that nobody needs, and 4,000 workers would each repeat the guess. |
| A cache node reads the bytes around a miss in its pack. | We had this. It needs reads in the pack's order, and neither imports nor listings have that. It cannot reach the next folder. It stays for files of format 1. |
| **Owners pass a budget down the tree.** | Chosen. They know the entries, where the bytes are, and what has needed the bucket. It only fills caches, so it needs no rule about leases or ownership, and any message may be lost. |

## What starts it
Metadata: a listing, on a shard that has lately needed the bucket. Our first thought was any cold look-up. But each component of a cold path would then start on 256 siblings.
Programs that go on to the children list the folder, and a client lists it for the others after three misses. The test is of the shard and not of the listing, since the
`stat` just before has usually loaded a small shard whole.

Bytes: two cold reads under different entries of one folder, within 5 s. One read is no evidence, so a lone miss costs what it did. A read counts for its folder and two
ancestors, because Python's files are in `package/__pycache__`, whose useful neighbours are cousins.

A cache node knows only an inode, so the inode now names the folder where it was made. A rename does not change that: the hint may be wrong, and then costs some bytes.

## The budget
Each step spends on a folder's own entries, and shares the rest equally among its subfolders, so a prefetch ends without any count of depth. Apart from that, each node has one
allowance of bytes for all that it fetches unasked, and none while the store throttles. Holders are asked first which files they lack.

Loading the inodes of a listing's first page took 165 GETs in a folder of 100,000, because names are in the order of their hashes and inodes in that of their birth. A prefetch of metadata now leaves
the inodes of such a folder to the misses, which bring whole runs.

We first followed only a listing's first page. `stat` through a real folder of 100,000 then took 97 GETs, because the first files of a burst are born on other shards. With each page followed it takes 10.

## What it costs, and what it misses
[Tiering](figures-of-earlier-releases.md#tiering) has the times and the extra bytes. A job that reads a tenth of a library fetches all of it, up to 64 MiB, sources and bytecode alike.
Unrelated jobs that read cold files under one ancestor look related, and only the node's allowance bounds that. A folder with over 64 MiB of small files, or over 8,192 entries,
is fetched only that far. Small packs are not merged, so a folder that was written over many flushes takes a GET for each.

## Details as of 0.6.0

| After | They fetch |
| --- | --- |
| a miss in a run of metadata | the 256 KiB around it, and at a second miss the whole run |
| a listing, on a shard that needed the bucket in the last minute | the metadata below that folder, for up to 256 folders and scattered files |
| two cold reads of small files within 5 s, under different entries of a folder and at most three levels down | up to 64 MiB of the small files in and below that folder |

A small file has up to 512 KiB, and a flush keeps those of one folder together. Those that 0.1.0 wrote start no such fetch, but come several to a GET
when they are read in the order of their pack. Each node fetches at most 64 MiB a second unasked, and nothing while the store throttles it.
`shoal_bucket_prefetch_bytes_total` counts those bytes.
