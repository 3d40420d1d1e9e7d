# T15: one object that could not be deleted kept all of its shard's garbage

Found by the second tester of the core, a model. It came with the fix of [B11](B11-refused-deletes.md).

## How it showed

The store refused to delete one key, as under a legal hold. After twelve overwrites of a file of 4 MiB the bucket had 52 MiB.

## Cause

A shard's one deleter repeated its first batch until all of it was gone, and everything later queued behind that.

## Fix

A delete says which keys the store has kept. Only those are repeated, and after eight refusals they go with the next batch. That also spares a throttled store the keys that it has already taken, each of which counts as a PUT.

## Tests

`TestAnObjectThatCannotBeDeletedKeepsNoOther` and `TestS3NamesTheKeysThatADeleteHasKept`.

## Cost

None measured. `status` still blames the keys for such a refusal, though it names the object.
