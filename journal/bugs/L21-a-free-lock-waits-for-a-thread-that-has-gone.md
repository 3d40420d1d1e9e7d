# A free lock waited 5 s for a thread that had had its turn

**Found by** the tester of the clients, a model.

**How it showed.** Two threads of a job waited for different records. One got its record and unlocked it, and another job's request for that free record then took 5 s.

**Cause.** L7's queue had one place for each owner of locks, and the second thread overwrote what it wanted. The first thread's wait kept that place alive.

**Fix.** A place is for one owner and one lock. An unlock gives up the owner's places that it overlaps.

**Test.** `fsclient.TestAThreadThatHasHadItsTurnHoldsNobodyUp`, seen to fail without the fix.

**Cost.** None.
