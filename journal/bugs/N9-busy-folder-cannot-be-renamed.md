# N9: a folder could not be renamed while files were moved into it

Found by the review of the whole system, a model.

## How it showed
Sixteen clients kept renaming files into a folder from other shards. On a sound cluster, a rename of that folder had not returned after 15 s.

## Cause
Each of those renames holds the folder's attributes for a few milliseconds, and such holds can be shared, so they overlapped for ever. A plain request that meets a hold
counts in `wanted`, which keeps new intents out. A transaction must not wait while it has holds of its own, so it gave up and tried again later, and was never counted.

## Fix
A transaction that loses to a shared hold leaves a claim on the key (`server/shard/participant.go`). New intents that would share the key lose their race while the claim lasts.
The next try ends it, whatever the outcome, and otherwise it runs out after 250 ms. Pins are shared too, and get the same.

The first draft ended a claim only when the claimant got its hold. A cleaner that keeps calling `rmdir` on a full folder never gets one, and would have stopped all moves into it.

## Test
`TestAFolderCanBeRenamedWhileFilesAreMovedIntoIt`.

## Cost
Moves into a folder from other shards pause for one try of its rename, or for 250 ms if the caller gives up.
