# J1: records that were not admitted at their size jammed the journals

Found by the review of the whole system, and the tester of the operator's tools, all models.

## How it showed

A crowd took shared locks on one file, or changed small attributes of a file that had large ones. The journals passed their limit, refused the records of the flush that would have emptied them, and stayed so
through restarts. Renames that waited out the bucket did the same, and so did a start with a lower `--journal-size`.

## Cause

A change was admitted as its payload and 512 bytes, before its record was built, and a record has whole values: all of a file's locks or attributes. Intents, aborts and purges were not admitted at all.
And a volume refused every record past its limit and a small overdraft.

## Fix

`owner.build` is the only place that appends, and it knows the size. If the caller's credit is short and more cannot be had at once, it lets go of the lock, queues, and builds again. The check for a full overlay moved there too.
These are all the records that are exempt:

| Record | Why |
| --- | --- |
| those of whoever has the turn: packs, retired patches, compaction, a new seal | It empties the journal, or would wait for the flush that it blocks |
| the end of an intent, and the forgetting of a decision | One for each that was admitted |
| the close of a write lease, and the breaking of a silent holder's locks | Likewise, and readers wait for them |

The limit now holds back only admission. An admitted record is refused only if the disk has no room. The flush policy weighs a shard by the mean size of its headers, where it assumed 512 bytes.

A first version exempted all background work, by the mark that keeps its GETs out of clients' way. That would have exempted any future edit by a sweep or a prefetch, so the turn has a mark of its own.
It also missed the breaking of locks, which then waited for a full journal.

## Tests

`TestJournalsEmptyAfterACrowdHasLockedOneFile`, `TestABurstOfSmallChangesWithLargeRecordsLeavesRoomToFlush`, `TestRenamesThatWaitOutTheBucketLeaveRoomToFlush`, `TestWritesResumeAfterALongOutageInWhichRemovedFilesWereKept` and `TestAVolumeThatIsOpenedWithALowerLimitTakesTheRecordsThatEmptyIt`.

## Cost

A record that is larger than was guessed may wait twice, and be built twice. A journal may pass `--journal-size` while it empties. The speed was not measured.
