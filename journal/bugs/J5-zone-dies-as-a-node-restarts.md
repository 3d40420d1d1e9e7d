# A zone that dies as a node restarts stops shards until it is back

**Found by** the review of 0.2.0, by a model.

**How it showed.** A node is killed and started again, and another zone dies before it has joined. Writes to some shards wait until that zone returns or is declared lost. Nothing is lost.

**Cause.** A restarted replica may have an old disk, so it cannot vouch for the end of a log. The other two [compare](../restarted-replicas.md) as soon as they learn of the restart, and here one of them is gone by then.

**Fix.** None, and none is possible in general. Take a record that is on the disks of zones a and b alone. Node a restarts, and b dies before anybody has compared. Zone c cannot tell a run in which a has its true disk and there was no such record, from one in which a came back with an old disk. To go on would lose an acknowledged write in the second. The only way out is to have every write wait for all three zones, and then one slow replica stalls every shard.

**Test.** `simulation.TestAZoneThatDiesBeforeARestartedNodeHasJoinedStallsNoShard`, which is marked as expected to fail.

**Cost.** Those shards wait for the zone, or for `shoal node lost`.

**What failed, or was passed over.** The restarting node could tell the others directly, before its join. But nodes talk only to those that have shown through the bucket that they belong, so it would save a fraction of a second, out of a window that begins at the crash. Having `shoal dev` report a start only after the join would hide the case from the tests, and change nothing.

Waiting for all three zones was built as an experiment, with any one replica that has not restarted vouching alone. The marked test then passes. But `simulation.TestWritesGoOnWhenTheFullJournalDisksOfOneZoneHang` fails, as do the journal's tests in which a replica lags. That trades a stall which takes two faults for one which takes a single fault.

The [watermarks](J14-two-old-disks.md) do not help either. They show how far a log had surely come, and what is needed here is how far it can have come at most.
The other two replicas could compare as soon as a connection to the node is reset. That would shrink the window for a process that crashes, but not for a machine, which resets nothing. And each reset by a firewall would seal a sound owner's log, at the price of a takeover.

The same holds, for the same reason, if the zone dies just after the join, while a handoff to it has been declared and has not begun.
