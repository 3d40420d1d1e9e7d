# A write that had waited for 22 minutes got EIO once it had to be sent again

**Found by** the tester of the core, a model.

**How it showed.** The bucket was down, and writes waited for room. After 22 minutes the mount was restarted, or its serving process crashed, and they gave EIO. So they did after a further ten minutes without their owner.

**Cause.** The shard had dropped answers newer than the position in the write's ticket. The client asks every few minutes whether the write has been made, but kept only the time of the last no, and only in memory.

**Fix.** Each no also moves the ticket's position on, in the receipt too. The shard must then serve for minutes more before it can drop anything later.

**Test.** `simulation.TestWritesThatHaveLongWaitedOutlastASecondFault`, both of whose writes were seen to fail without the fix. In the finder's case with a crash, all twelve writers now finish.

**Cost.** Eight more bytes of a receipt, which now fills its room.
