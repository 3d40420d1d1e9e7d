# N10: a change across shards set times from after its call

Found by the review of the whole system, a model.

## How it showed
A new folder had another mtime than `mkdir` had returned, and was newer than a file that was made after it.

## Cause
A participant takes its steps once to vote, undoes them, and takes them again when it hears the decision. The second time it read the clock again, and the caller had its answer by then.

## Fix
`Finish` uses the time that the intent recorded.

## Test
`TestAChangeAcrossShardsHasATimeWithinItsCall`.

## Cost
None. Intents already stored that time.
