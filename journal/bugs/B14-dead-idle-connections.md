# B14: idle connections that had died in silence stalled reads and failovers

Found by the second tester of the core, a model.

## How it showed

A proxy forgot its connections without a reset, and took new ones. A cold read took 18 s, and a failover 22 s in place of 3.

## Cause

One flush of all shards leaves about a hundred idle connections on each node. Every hedge and every repeat took the next dead one.

## Fix

A small request that has had no answer for 1 s closes the idle connections, at most once in 5 s. The SDK's client hides its transport, so we make our own from its settings and its rule for redirects.

## Tests

`TestOneSilentConnectionCondemnsTheIdleOnes`.

## Cost

More handshakes while the store takes over a second to answer, which was not measured. A request that has already taken a dead connection still waits for its hedge or its timeout.
