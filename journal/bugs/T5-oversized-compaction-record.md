# T5: a compaction's record outgrew its limit, and ended the owner again and again

Found by the tester of earlier leads, a model.

## How it showed

11,000 sparse files had 256 single bytes each, and every seventh was emptied. Each owner then stored the same pack, ended, and was taken over: 13 times in 200 s, with nothing in the log.

## Cause

Moving a layer writes all its extents again. A compaction was bounded by chunks and bytes of data, so its record passed 16 MiB, and such a record ends the log.

## Fix

Flushes and compactions work out what each chunk adds to the record, and begin another pack at 4 MiB. `owner.build` refuses a record that is too large, with an error, before anything has changed.

Committing one pack in several records was passed over. Between two of them the pack could lose its last live chunk, and be deleted under the rest.

## Tests

`TestACompactionBeginsAnotherPackBeforeItsRecordIsTooLarge` shrinks the bound, and fails if a compaction ignores it. `TestTheRecordOfAPackIsNoLargerThanForeseen` checks the forecast, and the simulator draws the bound as low as 1 KiB. The load itself takes two million writes, and was run only on real processes.

## Cost

More and smaller packs for such a load.
