# J33: a batch waited 100 ms for itself

**Found by** a model that traced why eight large writers were slower than one.

**How it showed.** Eight writers of 1 MiB in one folder got under 40 MiB/s together, and so did `cp` under `--save-on-close`.

**Cause.** A batch holds up to 2 MiB, and an offer up to 1 MiB, so a batch can hold two offers of one log. The replica took the second for a gap that a batch on another connection would fill, and waited 100 ms for it.

**Fix.** Only each log's first offer in a batch can make it wait.

**Gain.** Three nodes ran on four cores, with journals on one virtual disk, while other tests kept the machine's load between 50 and 110. Old and new took turns on fresh clusters, so trust only the large differences.

| Three runs each | Flat, before | After | Zoned, before | After |
| --- | --- | --- | --- | --- |
| Eight writers of 1 MiB, MiB/s | 35, 32, 37 | 162, 160, 207 | 37, 33, 39 | 217, 96, 151 |
| The nodes' CPU for those, s a GiB | 21, 19, 22 | 14, 12, 11 | 28, 33, 28 | 11, 24, 16 |
| `cp` of 96 MiB under `--save-on-close`, MiB/s | 36, 53, 55 | 135, 144, 160 | 46, 40, 48 | 180, 108, 178 |
| 32 writers of 4 KiB, median in ms | 8.5, 6.7, 7.4 | 8.5, 7.9, 9.0 | 10.5, 11.0, 9.5 | 6.0, 9.9, 9.3 |
| Their p99 | 27, 18, 23 | 23, 20, 19 | 21, 23, 20 | 14, 19, 18 |

Small writes did not change by more than the noise. The fix costs a search of the batch, and only for an offer that seems early.

**The rest of its kind.** Batches of one route are built in turn, and a log keeps to a heavy route until its records have landed, so no two batches wait for each other while all are taken.
One case is left, which was reasoned and not seen. A replica that has yet to hear of a segment refuses its first batch, and the next then waits for the repeat. If that repeat also carries another log's records, which follow some in the waiting batch, both wait out the 100 ms once.

**Test.** `journal.TestABatchWithTwoOffersOfOneLogDoesNotWaitForItself`.
