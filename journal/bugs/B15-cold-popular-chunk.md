# B15: a cold and popular chunk waited 12 s for a node that could not fetch it

Reasoned when the tree of copies was built, by a model, and now shown in a simulated cluster.

## How it showed

The chunk's first holder answered pings but could not reach the owner. A node below it in the tree got the chunk after 12.2 s.

## Cause

A node gave its parent four times the usual 3 s, so that one which is busy sending copies is not asked twice.

## Fix

It gives twice the usual time.

## Tests

`TestAColdPopularChunkDoesNotWaitLongForAParentThatCannotFetch`.

## Cost

A parent that takes 6 s over a chunk, or 0.3 s over a ping, costs a second GET. `TestNoNodeSendsManyCopiesOfAPopularChunk` passed 20 runs of 20.
