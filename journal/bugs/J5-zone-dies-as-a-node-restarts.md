# A zone that dies as a node restarts stops shards until it is back

**Found by** the review of 0.2.0, by a model.

**How it showed.** A node is killed and started again, and another zone dies before it has joined. Writes to some shards wait until that zone returns or is declared lost. Nothing is lost.

**Cause.** A restarted replica may have an old disk, so it cannot vouch for the end of a log. The other two [compare](../restarted-replicas.md) as soon as they learn of the restart, and here one of them is gone by then.

**Fix, for a process that has crashed.** The disk cannot show that it is not old, but the machine's memory can. Before a replica acknowledges anything, it stores the segment's position and mark in a *receipt*, in a mapped file in `/dev/shm`. The next process vouches for a segment
if it finds the receipt of the boot that the segment was declared with, and its disk reaches that and has met no damage that hides records. It still takes no append for the segment, and still counts a whole lease from its start.
The file is locked while it is mapped, so a second process on a copy of the volume gets no receipts. It must be on a tmpfs and private to the node's user. A machine that is put back together with its memory fools this, as it fools a running replica.

Two designs were dropped on paper. One receipt for the whole volume would miss an older log file that has been deleted. And taking a missing receipt to mean that nothing was acknowledged is wrong once the configuration has been put back from a copy, since the receipt may have been freed.

On real processes, with a node killed and started and then another zone killed, the longest of 48 writes took 3.0 s.

**What is left, and why.** After a reboot no fix is possible. Take a record that is on the disks of zones a and b alone. Node a restarts, and b dies before anybody has compared. Zone c cannot tell a run in which a has its true disk and there was no such record, from one in which a came back with an old disk. To go on would lose an acknowledged write in the second. The only way out is to have every write wait for all three zones, and then one slow replica stalls every shard.

**Tests.** `simulation.TestAZoneThatDiesBeforeARestartedProcessHasJoinedStallsNoShard` and `journal.TestAnOldDiskNeverVouchesBesideGoodReceipts`. A third of the simulator's crashes keep the machine's memory, also when the disk then goes back.
`simulation.TestAZoneThatDiesBeforeARestartedNodeHasJoinedStallsNoShard` shows what is left, and is marked as expected to fail.

**Cost.** Two stores for each acknowledgment, and 320 KiB of memory. A killed node leaves its file behind, which the next node to start on that machine removes once it is 10 minutes old. After a reboot those shards wait for the zone, or for `shoal node lost`.

**What failed, or was passed over.** The restarting node could tell the others directly, before its join. But nodes talk only to those that have shown through the bucket that they belong, so it would save a fraction of a second, out of a window that begins at the crash. Having `shoal dev` report a start only after the join would hide the case from the tests, and change nothing.

Waiting for all three zones was built as an experiment, with any one replica that has not restarted vouching alone. The marked test then passes. But `simulation.TestWritesGoOnWhenTheFullJournalDisksOfOneZoneHang` fails, as do the journal's tests in which a replica lags. That trades a stall which takes two faults for one which takes a single fault.

The [watermarks](J14-two-old-disks.md) do not help either. They show how far a log had surely come, and what is needed here is how far it can have come at most.
The other two replicas could compare as soon as a connection to the node is reset. That would shrink the window for a process that crashes, but not for a machine, which resets nothing. And each reset by a firewall would seal a sound owner's log, at the price of a takeover.

The same holds, for the same reason, if the zone dies just after the join, while a handoff to it has been declared and has not begun.
