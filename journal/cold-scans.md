# Keeping a cold scan out of the jobs' way

## The problem
A folder lists in the order of its names' hashes, and its inodes lie in the order of their making. So a page of 1,024 names in a large folder needs 1,024 blocks of 16 KiB.
A reader held all that it had loaded until its read succeeded, with the whole runs that had come along, and room was checked only before its first load.
`shoal du` has 32 pages under way. They pushed every other block out, and then no other load was let in: for 15 s with no fault ([V218](bugs/V218-a-cold-du-stalls-other-jobs.md)), and for a whole outage of the bucket ([V217](bugs/V217-an-outage-during-a-du.md)).

## What was chosen
- **A hold has only what its read needs.** Neighbours go to the caches, and are not held.
- **A wide load reserves first.** It reads the runs' indexes, adds up its blocks, and waits for so many bytes in a room, holding nothing. It tries the memory and the disk in one room, and only if that fails waits in another, for the bucket. So an outage fills only rooms that it makes useless anyway. Narrow loads pass all rooms.
- **A page that must wait for the bucket is shortened** to an eighth of a room, so the queue moves.
- **Scans have their own room, lane and pace:** the listings of commands, purges, adoptions, and the start of a watch. In the lane of flushes they would have delayed those.
- **A loaded block begins on trial,** in a quarter of the memory, and joins the rest if it is read again a little later. One that a scan has loaded never does. Blocks that nobody has read for ten minutes lose that protection.
- **A miss waits for two widened GETs of its run at most.** If those have not served it, blocks leave as fast as they come.

## What else was tried or considered

| option | verdict |
| --- | --- |
| Release a hold that has waited a second for the bucket | Not built. Each of 32 pages would still take its second in turn, and a slow bucket could undo every load. |
| Reserve 16 KiB for each inode, without reading the indexes | Not built. A folder of 100 files that share two blocks would reserve 50 times its need. |
| Let any second read end a trial | Built first. A scan of a folder comes back to each block, so it proved its own blocks and evicted the job's. |
| Leave the widened GETs unbounded | Built first. The job was spared, but the node reached 649 MiB of its 528. |
| Let a miss wait for any number of widened GETs | As before. Among 32 others, a short page took 5.6 to 6.9 s of virtual time, and now takes 3. |

## Results
Three nodes of the least memory, 528 MiB, shared five cores, with a bucket of 50 to 200 ms. The folder had 150,000 links of 4,000 bytes. The figures for 0.6.0 are the tester's three runs, and the others are of one.

| | 0.6.0 | now |
| --- | --- | --- |
| Another job's longest call during the `du` | 11 to 15 s | 0.4 s |
| The node's peak | 782 to 821 MiB | 480 MiB |
| The job's writes in 25 s of an outage, with 100,000 links | 0 | 377, against 410 with no `du` |

## The planter hid this
`shoal bench tiering plant` made files in the order of their hashes, which is quick to write, so a page needed a few blocks. It now makes them in the order of their numbers.
The figures for one huge folder in [du and find](du-and-find.md), and those for large shards in earlier releases, were taken on the old trees.
One of them was measured again, in one run each on five shared cores: `du` of a million files in one folder, with ample memory. The large shards were not.

| | planting | cold, entries a second | warm |
| --- | --- | --- | --- |
| 0.6.0, on its own tree | 20 s | 244,000 | 553,000 |
| now, on the new tree | 22 s | 169,000 | 328,000 |

## What is left
- A scan through a mount counts as a job. Its pages are short and its blocks on trial, but it shares the jobs' lane.
- A compaction looks up a pack's chunks one at a time. It holds little, but is slow on cold, scattered rows.
- A scan still fills the metadata's half of the cache disk, where only blocks that have been read again are kept.
