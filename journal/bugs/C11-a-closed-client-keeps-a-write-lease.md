# A Go client that closed after a long append held readers up for 3 s

**Found by** a tester of the fixes of locks and of the Go client, a model.

**How it showed.** A tool appended, closed its client and exited. The next read waited 3 s, 6 times of 6.

**Cause.** The fix of C7 released its lease in the background, and `Close` ended that first.

**Fix.** The append returns once the lease is released.

**Test.** `client.TestAClientThatClosesAfterALongAppendHoldsNobodyUp`, seen to fail without the fix.

**Cost.** One more round trip before a long append returns.
