# T9: removing one damaged file stopped all purging on its shard

Found by the tester of the tier, a model.

## How it showed

A file with a lost block of metadata was removed, as `fsck` advises. No file that was removed later ever left the bucket.

## Cause

A purge takes the queue in order, in one record, and dropped that at the first error.

## Fix

The purge notes which orphan it was reading, and goes on without it. The list is in memory and lasts for one purge, so the file goes as soon as its metadata is back.
Moving it to the back of the queue was passed over: the inode of a file that may still get a name has its place in the queue, and that inode may be the very thing that cannot be read.

## Tests

`TestAFileWithLostMetadataKeepsNoOtherFromBeingPurged`.

## Cost

A few GETs every 10 s for each such file, while it stays.
