# The Go client mixed appends of over 1 MiB

**Found by** the tester of the clients, a model.

**How it showed.** Two Go programs appended records of 1.5 MiB to one file. 31 of 40 were cut by the other's bytes, with no error and no fault. On mounts none was.

**Cause.** Each MiB went as an append of its own. The fix that keeps long appends whole had been made in the mount alone.

**Fix.** A long append holds the file's write lease through its pieces, which keeps other clients out, and the client's own changes to the file wait for it, as under the kernel's inode lock. If a cut costs the lease and a piece lands elsewhere than after the last, the call fails with EIO.

**Test.** `client.TestLongAppendsStayWhole`, seen to fail without the fix, and `TestALongAppendThatIsCancelledHoldsNobodyUp`.

**Cost.** Two more commits for a long append, and other clients wait for it to end. Not measured. The first form of the fix caused C9, C10 and C11.

**Passed over.** A `WriteObserver` whose recall waits for the append would deadlock: the next append takes the turn, and then waits for that same lease to close.
