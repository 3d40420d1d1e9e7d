# A waiter for a lock starved

**Found by** the review of the code, a model.

**How it showed.** With zones 9 ms apart, one worker held a lock for 20 ms, left it free for 2 ms, and repeated. A waiter on another worker waited for over 10 s.

**Cause.** The owner only told waiters that the lock was free. A waiter then needed a round trip to ask for it, and the last holder, if it was nearer, had always come first.

**Fix.** The owner keeps the waiters of each file in order, in memory. A request that would wait is refused while an earlier waiter could have a conflicting lock now. A waiter keeps its place for a second between its requests. A request that does not wait goes by the held locks alone, so it is never refused a free lock.

**Test.** `fsclient.TestAWaiterGetsALockThatItsHolderKeepsTakingAgain` and `TestNobodyYieldsToAWaiterThatCannotGoOn`.

**Cost.** A contended lock now stands free for its next waiter's round trip, and for a second if that waiter has died. One more field in a request for a lock.

**Passed over.** Strict order, which makes a deadlock when the first waiter needs a range that a later one holds. And granting the lock in the reply to the wait, which would make that reply a change, with a ticket that is held for as long as the wait lasts.
