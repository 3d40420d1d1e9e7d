# The table of counts

## The problem

Each release so far has been slower than the last, and no test failed. Fixes have added a second sync to every commit, and a commit to the close of each written file. Times cannot be tested on a shared machine, but counts can.

The earlier test counted the requests, round trips and commits of 14 calls. It rounded the mean of 32, and passed once any of ten tries matched. It had no syncs, which the nodes' processes did not show, and no bytes. It always turned the kernel's timeouts off, so it could not show a gain from the kernel's caches.

## What was chosen

`internal/frontend/mount/counts_test.go` has one row for each call, with five exact figures. One process holds two real FUSE mounts and three real nodes, on the simulator's network and disks, in real time and with no delays. Another process makes the calls.
A call's work is over when the kernel's queue is empty and a dump of all goroutines shows each one blocked. That takes in what a call leaves to the background, such as the record of a close, and needs no knowledge of who does that work.

| What would disturb a count | How it is kept out |
| --- | --- |
| Heartbeats, renewals, retries and hedges | Round trips are counted in the client, above all of those |
| Batches | The test waits for the end of the work after each system call that changes something |
| The third replica, which no answer waits for | The same wait |
| Probes of the disks | The simulator's disk tells them from records |
| The proof that follows [stamped writes](stamped-sectors.md) within 50 ms, for which no answer waits | Its rule is left out |
| Flushes | They wait for an hour, and the test writes less than the 8 MiB that may start one |
| The leases that a mount takes on open files, five times a second | That loop is stopped. Some rows run one turn of it first, since the earlier test counted its calls under those leases |
| The mount's calls to itself when a caller is slow to wake | They are not counted |
| The kernel's timeouts | One mount gives none. Warm rows use the other, and a try that outlasts a timeout of 1 s is void |

Two timers are left: the client names its locked files every 2 s, and the owner purges unlinked files every 10 s. Stopping them would put switches into both. So a row's cost is the first that five tries in a row agree on.
That rule never sees the table, so it is not a retry until the test passes, and a call whose cost varies fails. It also covers the first `copy_file_range` of a mount, which takes one request more.

The product has one new counter, of fetches, and two variables that the test sets.

## What failed

- **Virtual time** would stop every timer. It was ruled out on paper: a thread that waits on `/dev/fuse` keeps a bubble's clock from moving, so any path that sleeps would hang.
- **Leaving the watch of open files on** added two round trips to about one try in five.
- **Cutting the bucket off,** to stop flushes, was worse than the flushes. The nodes then renew their consent to a failover, with up to six syncs.
- **Truncating each file after its try** did not stop flushes either. The guess was that a flush needs 32 MiB, but the threshold is drawn from 8 to 40 MiB, and truncated bytes still count.
- **First reads with timeouts on** varied by one `GETATTR` after a listing. Those rows now use the mount that gives none.
- **Counting the mount's own requests** made `copy_file_range` take two to five, but only beside busy loops.

## That it is steady

It passed 85 runs of 85 on three cores. Sixty of them ran four at a time, mostly beside three busy loops, and 16 of those under the race detector.
Apart from that first copy, seven rows in all needed more than five tries: five of the lock, and two of the unlink.

## That it can fail

Each of these was put into the product, alone, and then taken out.

| Added | Rows that failed | Example |
| --- | --- | --- |
| A second write of the proof file | 10 | A write took 9 syncs, not 6 |
| A change of the folder after each rename, in the background | 2 | A rename took 2 commits, not 1 |
| A `stat` at the owner before each create | 3 | A `mkdir` took 2 round trips, not 1 |
| No timeout for folders' attributes | 3 | A warm `stat` took 7 requests, not 4 |
| A fetch's grain doubled | 1 | A tile fetched 16 KiB, not 12 |

## Limits

The cluster has one shard, so no row has a transaction. The mounts have no zone and no keeper. Messages between nodes are not counted.
Work that a change puts off with a timer would escape its row, so such a change must make the test wait for it.

## Across shards

`counts_shards_test.go` has rows for a second shard. A try counts only if the random draw has put the inode there. Syncs are left out, since the slowest journal sometimes takes two of a transaction's four records together.
