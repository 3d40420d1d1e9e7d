# B6: writes waited over 10 s after throttling had ended

Found by the review of the whole system, a model.

## How it showed

Writes that had waited for a full journal ended more than 10 s after the store had stopped throttling.

## Cause

The pacer came down to one request a second, and after 3 s of calm only doubled each second. The request at the head of its queue slept for a time that it had worked out from the old rate.

## Fix

A rate that is in use now rises sevenfold each second, and the head of the queue looks at it every 50 ms.

## Tests

`TestWaitingWritesEndWithinTenSecondsOfTheEndOfThrottling`. `TestRateFollowsTheBucketsLimit` still holds the share of refused requests at a steady limit.

## Cost

The rate overshoots further when the store is calm for 3 s and then throttles again. Not measured.
