# T17: a compaction wrote off a pack whose files' metadata was away for a moment

Found by the second tester of the core, a model, by reading.

## How it showed

In a simulated cluster, 20 s of false 404s left 2 MiB of garbage in the bucket for good. No data was at risk.

## Cause

A chunk whose metadata could not be read was not moved. The pack was then taken for damaged, and its dead bytes were no longer counted.

## Fix

Such a pack counts as unread, like one that is missing: what is known to be live is moved, and the rest is tried again later.

## Tests

`TestAPackIsStillCompactedAfterItsFilesMetadataWasAway`.

## Cost

A pack with a file whose metadata is really lost is read again from time to time.

## Other passing failures

The third tester of the core, a model, asked whether those can write a pack off too. By reading: not errors, throttling, refused keys or a 404, which all leave the pack for later. Only four damaged bodies in a row can, if a live chunk then cannot be read by itself either, or the index was hit.
That costs space alone. A write-off stops counting the dead bytes, and the pack is still deleted only once no chunk is in it.
