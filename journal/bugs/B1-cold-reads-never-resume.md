# B1: cold reads never resumed after throttling

Found by the review of the whole system, a model.

## How it showed

The store throttled for a minute while 1,500 readers waited. Five minutes after it was well, 377 had their bytes. On a thin link, 206 chunks came in a minute, of the 1,505 that it could carry.

## Cause

The pacer took a token for a request when that began to wait, and a request that was given up left the debt to the next. A fetch was given up after 30 s, and its readers started another at the back of the queue.
With a queue of over 30 s, nearly every request paid and none was sent.

## Fix

A request pays when it is sent. A fetch has no deadline while anybody waits for it, and ends between 30 and 60 s after its last reader has left. Mending the pacer alone did not cure the thin link, where the deadline threw away bodies that had nearly come.

The pace of a drain's flushes had the same debt, which a review had suspected. A flush that was given up, or went ahead because it was urgent, had still paid. It too now pays in its turn.

## Tests

`TestColdReadsResumeOnceTheBucketStopsThrottling`, `TestARequestThatIsGivenUpCostsLaterOnesNothing`, `TestColdReadsKeepGoingWhenMoreWaitThanTheLinkToTheBucketCarries` and `TestFlushesThatAreGivenUpCostLaterOnesNothing`.

## Cost

None that was seen.
