# V2: an outage that began in a drain stalled writes to busy files

Found on real processes by a tester, a model.

## How it showed

The bucket went down 0.7 s after the first handoffs of a drain. Of 128 jobs that each rewrote one file, from 6 to 21 waited until it was back.

## Cause

The new owner loads the runs that the old one names in its preview. A checkpoint between that and the transfer put the busiest rows in a run that it never fetched.

## Fix

If the checkpoint has changed, the new owner loads the missing runs from the old one while it commits its start record. If its first warming fails, or it knows of an outage, it also copies the old owner's working set.

Our first try went by the checkpoint's manifest. A large one names a catalog, which only the bucket gives, so the imported store's own levels are used.
Rows in a shard's older runs are still cold after a handoff, as they are after any other.

## Cost

Such a handoff pauses for a round trip more, and for at most 1 s. Others are as before. This was reasoned, and not measured.

## Tests

`simulation.TestAFileThatIsFlushedInItsHandoffTakesWritesWithoutTheBucket`.
