# T12: a flush that could not end gave no reason

Found by the review of the whole system, a model.

## How it showed

`shoal flush` waited without the store's reason, and `status` said healthy.

## Cause

Failing requests were listed as problems, but did not count against health, and the flush did not show them. Nothing at all reported a flush that failed on metadata, waited for a record, or was throttled without end.

## Fix

A node reports a shard whose flushes have failed for 5 s, and a store that has throttled every PUT for a minute. A flush gives up on a record after 30 s, and tries again, so that this wait is reported too.
Those and failing PUTs make the cluster unhealthy, and `flush`, `stop` and `node drain` show them. Throttling is not reported as a failing PUT, which would count against the node.

## Tests

`TestAFlushThatCannotEndSaysWhy`.

## Cost

Whatever waits for a healthy cluster now also waits for flushes to work.
