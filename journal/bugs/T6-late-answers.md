# T6: a store that answered a PUT after 30 s was never flushed to

Found by the tester of the tier, a model.

## How it showed

A proxy took each body at once and passed it on at 700 KB/s. A pack of 24 MiB was stored 24 times in 230 s, and never counted as stored.

## Cause

The transport gave up 30 s after the end of a request. And a try got more time only if its body was still moving, which behind such a proxy it never is.

## Fix

A request that has a deadline has no other limit. After a try of a PUT or a GET that ran out of time, the gateway asks for one byte of the object. If the store answers that, the next try gets twice the time.

The plain rule, to double after every try whose body was sent, was passed over. A proxy that swallows requests during an outage would earn them 20 minutes each, and the flush would resume that long after the outage.

## Tests

`TestOnlyTheCallersDeadlineLimitsTheWaitForAnAnswer`, `TestAPutThatIsAnsweredLateGetsMoreTime`, and against the plain rule `TestAnOutageThatSwallowsRequestsEarnsThemNoMoreTime`. The first two fail with their halves of the fix taken out.

## Cost

One small GET after each timeout, and up to 2 s more between two tries.
