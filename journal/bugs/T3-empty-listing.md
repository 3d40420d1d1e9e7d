# T3: an empty reply counted as an empty listing

Found by the tester of earlier leads, a model.

## How it showed

With `config/current` deleted and a gateway that answered listings with an empty 200, `format` made a new tree over the old one. A salvage started a shard empty, and exited with 0.

## Cause

The SDK gives an empty result for a body that is empty or is HTML, and a missing `IsTruncated` was read as false. An empty later page ended a listing early in the same way, which could hide the newest checkpoint.

## Fix

Every page must have a name, `IsTruncated`, the prefix that was asked for, no fewer keys than it counts, and keys that are in order after the last. A truncated page with no key must have a token.

The name is not compared with the bucket's, though that was the first plan: an access point or a gateway may answer with another name for the same bucket. A well-formed listing that leaves keys out cannot be told from a true one.

## Tests

`TestOnlyAWholeListingOfThePrefixCounts`. With the check taken out, it fails for each false listing.

## Cost

None.
