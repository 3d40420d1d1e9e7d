# Old copies of two zones' disks can lose acknowledged writes unseen

**Found by** the documents of 0.2.0, which admit it.

**How it showed.** Both disks that have a record come back as they were before it, and the third replica never heard of it, or has gone back too. The takeover goes on without it, however old the copies are. A log file that was deleted, or zeroed whole, on both disks did the same, until [the proof](J13-last-write-damaged-twice.md) counted the files.

**Cause.** Nothing on the disks differs from a run in which the record was never written.

**Fix, for all but the last seconds.** The bucket does not go back with the disks. Each owner reports its committed position, with its epoch and boot, and the planner stores that in the watermarks every 2 s. A takeover for which no replica vouches reads them, and waits while it cannot. If the log ends before that position the segment is spoilt, and the shard waits for a salvage, as it does when a replica knows of a later commit. [No number is used twice](J6-positions-given-out-twice.md) either way.

The position counts only for the very segment that it names. Comparing bare positions would have had to reason about stops, salvages and restored backups, each of which moves them. The older marks could not serve, since they count records that are not committed yet.

**Clients are a second witness.** A takeover for which nobody vouches skips 2^26 positions, and clients are told only of committed ones. So a position that a client knows, strictly inside a skip, is lost. The log's marks carry its last 16 skips.
On such a word the log stores the position in a mark and ends. Every takeover that finds that mark waits for a salvage, which gives no time before which all is kept. Only a credential that may write is believed.

The first design used only `Ticket.Since`, which each change carries anyway. That would hardly ever have fired: a mount looks a file up before it changes it, and the answer raises the position that it will send. So a client now keeps the position from before
a jump, and tells the owner before it uses the answer. It does the same if an owner that has yet to skip answers from behind what the client has seen. Marking the segment as spoilt in the configuration would not have done either, since the next handoff closes the segment and lifts that.

At first a mount forgot its positions at `shoal remount`, or when its serving process crashed. A tester, a model, then read a job's own acknowledged write back as the old bytes, on a descriptor that had stayed open.
The mount now keeps each shard's latest position, and any that it has yet to tell, in the memory that its processes share. A successor takes them as old, so its first change on a shard still asks for a recent one.

If the machines have not rebooted, their [receipts](J5-zone-dies-as-a-node-restarts.md) are a third witness, and the takeover itself finds the loss.

**What is left, and why no design closes it.** Writes go on while one zone is down, and while the bucket is down. So there are runs in which a write is acknowledged though only two disks have heard of it. End every process at that moment, and put both disks back. All that any server can read is then, bit for bit, what it would read had the power failed just before the write arrived. After that plain power cut the shard must serve again by itself. So it must in both.
Only waiting for a third store before each acknowledgment tells the two apart, and then a dead zone with a slow bucket stops all writes. The writer knows, but it cannot speak once it has exited, and it speaks only when it next uses the shard. Until then others see the older state. A mount that is unmounted forgets its positions, and a clean stop or a salvage forgets the skips.
With the bucket up, the unseen loss is of the last 3 s or so before the crash. With the bucket down it is of the whole outage.

**What was built, and failed.** One design for each side of that argument.

| Design | Result |
| --- | --- |
| A segment for which no replica vouches waits for a salvage | The marked test passes. Every power cut then strands the shard, and `journal.TestEveryNodeRestarts` fails |
| A record is committed only on all three replicas | The marked test's write is never acknowledged, so it is not lost. But one replica that lags or hangs stops its shards, and `simulation.TestWritesGoOnWhenTheFullJournalDisksOfOneZoneHang` fails. Old copies of all three disks would still go unseen |
| A third witness: a record is committed once the third replica has it, or the bucket has its position | The marked test passes, and so do the two tests that the other designs failed. But `simulation.TestFailoverDoesNotWaitForTheBucket` fails in four cases of five, since the write never returns |

In that third design, an owner gave the last replica 20 ms. It then put the position in an object for the segment, which a takeover read beside the watermarks.
It lets writes stop only while the bucket and a replica are both down. But 0.4.0 promises [failover without the bucket](../dormant-successors.md), so it would trade a restore from disk snapshots, which the manual forbids, for a stall after one ordinary crash in an outage.
With one zone down, every write would also wait for a PUT. We did not keep it.

**Tests.** `simulation.TestDisksThatGoBackBySecondsStopTheShard`, which also runs without the rule. So does `simulation.TestAClientThatOutlivesOldDisksStopsTheShard`. `simulation.TestASuccessorOfAClientThatOutlivesOldDisksStopsTheShard` runs with and without the inherited positions. The simulator's clients outlive its power cuts, so a false alarm would strand a shard and fail the seed. Its seeds end by putting two zones' disks back. `journal.TestOldCopiesOfBothHoldersDisksAreNoticed` shows what is left, and is marked as expected to fail.

**Cost.** Watermarks that cannot be read hold those takeovers up until they can, or until an operator deletes the object. After a power cut each node reads the watermarks once, within the 3 s for which its takeovers wait out leases anyway. Each shard's report and series have one more field, of about 20 bytes. After a power cut each client makes one more small call to each shard that it had used.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. A second reading found that the proof holds. Only a third witness would help, and it was turned down.
