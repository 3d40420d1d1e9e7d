# B2: reads that waited used up a node's memory or its threads

Found by the review of the whole system, a model.

## How it showed

With the bucket away, 1,000 reads held 994 MiB of a node whose budget for calls is 64 MiB. At 40,000 reads a second, a disk that hung took 20,000 threads before the first was overdue, and the runtime ends a process at 10,000.

## Cause

A read took the memory for its reply before it waited for its sources. Nothing bounded the reads that were begun in a disk's first 500 ms, nor those for other nodes.

## Fix

A read first waits for the sources that are in packs, which all readers share, and then takes its memory. At most 1,024 reads are in one disk, counting those that a journal makes for other nodes.
A read that [is repeated](T10-throttled-reads-as-damage.md) takes its memory first, as before.

## Tests

`TestWaitingReadsKeepWithinTheirBudgetOfMemory` and `TestAHungDiskHoldsFewReadsHoweverManyArrive`.

## Cost

A read of a dirty chunk with a cold base reads the journal after the GET, and not beside it. Not measured.
