# J8: a lost catalog was not written again while that was still possible

Found by the review of the whole system, a model.

## How it showed

The object that lists a large shard's runs was deleted. `fsck` called that harmless, and after a clean stop the shard never started.

## Cause

The owner has the list in memory, and writes it with any change. An idle shard has no change, and its checkpoint went on naming the lost object.

## Fix

`fsck` and a stop both read the catalog. If it is lost or damaged they log a record that changes nothing, and write a checkpoint. An idle shard that is handed off or taken over before either has run is still stuck until the object is put back.

## Tests

`TestAShardOutlivesTheLossOfItsCatalogOnceFsckHasSeenIt` and `TestAStopWritesAMissingCatalogAgain`.

## Cost

One GET at a stop, for each shard that has a catalog.
