# V215: a crowd on unflushed files took the heap to 2.5 times `--max-memory`

Found on real processes by a tester, a model.

## How it showed

900 readers each read 128 KiB of an unflushed file, from a journal disk that gave 20 MB/s. With a limit of 640 MiB the heap reached 1,576 MiB. Resident memory stayed within it, since the buffers were hardly touched.

## Cause

Each read borrowed 2 MiB before it waited for the disk, and 1,024 could wait.

## Fix

32 reads are in the journal's disk at once, and the others wait without a buffer, under the same deadline. To borrow by the record's length would still have allowed 1 GiB for large writes.

## Cost

A disk that needs a deeper queue than 32 gives such reads less than it could. That was not measured.

## Test

`journal.TestACrowdAtASlowDiskBorrowsFewBuffersAndIsSentElsewhere`.
It fails if `ReadOwn` takes no turn.
