# V219: hard links to one file starved each other

**Fixed.** Found by a tester, a model, on real processes.

**How it showed.** 256 tasks linked one file into folders on other shards. With 1 ms between zones the slowest link took 20 to 52 s, with no fault.

**Cause.** A link holds the file's inode in an intent. A rival lost, and tried again after a random pause. Only names had an order of age, and each link has a name of its own.

**Fix.** A transaction that loses for an inode gives up all that it holds, and waits in that inode's line at its owner, the oldest first (`shard/inodeturns.go`). No younger transaction takes the inode before it.
That covers links, removals and renames, whether the inode is at a participant or at the coordinator. A node of 0.6.0 names no inode in its vote, so the old race goes on for its shards.

Reserving inodes as names are reserved was rejected without a trial. The oldest would sleep up to 50 ms between its tries, with the inode idle, so the file would get about 40 links a second.

**Cost.** A loser sends two more messages. In the simulator 576 changes by 48 tasks took 3.7 s in place of 3.5, and the slowest 0.33 s in place of 3.2.
On four crowded cores the slowest of the 5,000 links above took 4.6 s, at 75 links a second. A link still waits for all that are ahead of it, so over about a thousand tasks on one file would wait 10 s.

**Test.** `TestLinksToOneFileGoInTurn`.
