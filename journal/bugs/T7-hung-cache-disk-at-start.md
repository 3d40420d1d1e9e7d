# T7: a node with a hung cache disk never started

Found by the tester of the tier, a model.

## How it showed

After a restart the process listened on nothing and logged nothing, and its sound journal stayed away.

## Cause

The cache disk was opened on the goroutine that starts the node, with no deadline.

## Fix

The disk's writer opens it. The start waits for that as for any read of that disk: 500 ms, after which the disk misses, and its latency tells that it hangs.

## Tests

`TestACacheOpensThoughItsDiskHangs`.

## Cost

A disk that takes over 500 ms to open misses until it has.
