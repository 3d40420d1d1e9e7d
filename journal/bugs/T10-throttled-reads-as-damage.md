# T10: throttled reads were reported as damage

Found by the tester of earlier leads, a model.

## How it showed

Small files were overwritten and flushed twice a second while GETs were throttled. Reads took up to 220 s, and `status` said that programs get EIO. `fsck` found nothing.

## Cause

Each flush deleted the layer that the read was waiting for. Five misses counted as damage, though each was of another source.

## Fix

Only five misses of the same source count. From its second try on, a read keeps objects from being deleted, as an audit does, and reads the log without waiting for the bucket first.

## Tests

`TestAReadThatFlushesOvertakeEndsWithoutAnError`.

## Cost

A shard deletes nothing while such a read waits.
