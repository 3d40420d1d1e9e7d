# 4,000 waiters on one lock got almost no turns, and held up the shard

**Found by** the tester of the clients, a model.

**How it showed.** 4,000 jobs on two mounts waited for one `flock`, and each unlocked at once. Five had a turn in 40 s, and writes to another file of the shard took 2.2 s. Release 0.2.0 gave 62 turns, so the queue of L7 had made it worse.

**Cause.** Each change of any lock woke every waiter of the shard, and each copied all those before it, under the owner's mutex. And every 5 s each waiter asked for the lock again, one at a time in each client, so the first waiter stood behind them and lost its place.

**Fix.** A waiter sleeps until the last one before it that wants the same exclusive lock has left, unless it holds a lock on the file itself, which that one may need. Those ahead are walked only as far as needed. A client asks for the lock again only once it has been told that it is free.

**Test.** `fsclient.TestACrowdGetsALockInTurn`, which fails without the client's part, and `TestAWaiterThatHoldsWhatItsLeaderNeedsGoesFirst`. The owner's part costs only processor time, which virtual time does not show. The finder's case then gave all 4,000 their turn in 10 s, and the other file waited 0.02 s at most, on three busy cores.

**Cost.** A waiter behind one that has died goes on after up to 2 s, where it was 1.
