# B11: refused deletes were repeated at a growing rate

Found by the review of the whole system, a model.

## How it showed

With a policy that forbade deletes, the rate of refused requests grew with every flush.

## Cause

Each checkpoint started a deleter of its own, which tried for ever.

## Fix

A shard has one list of unneeded objects, and one deleter. It still reads the configuration after the checkpoint and before each batch. A node's deleters share those reads, and make one a second at most.

## Tests

`TestRefusedDeletesAreRepeatedAtASteadyRate` and `TestDeletersShareReadsOfTheConfigurationThatBeginAfterTheyAsk`.

## Cost

A delete may wait a second longer.
