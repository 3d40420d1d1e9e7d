# J32: a small change waits for several writes of a slow, saturated disk

**Found by** a chance failure in CI.

**How it showed.** The test makes five small changes beside 128 writers, on disks that take 100 ms, and allows each 500 ms. Under the race detector it failed 16 of 240 runs, and 3 of 120 on 0.4.0.

**Cause.** A volume could owe what it had acknowledged in 150 ms, and 256 KiB on top. On a disk that takes a few MiB a second, that addition is a further write in the queue.

**A wrong guess, and a weaker test.** We first blamed the volume's distance, which can include its disk's time. But two replicas of three had a distance under 2 ms, and without the disk's time 9 of 120 runs failed, against 8 of 120.
Commit 68d33bef marked the test, and ran only its first two changes. A reviewer, a model, tripled the queue, and that shorter test still passed every run.

**Fix.** The 256 KiB are a floor. The test is as it first was, and passed 300 of 300 runs under the race detector on crowded cores.

**Cost.** These are the MiB/s of 128 writers of 128 KiB in virtual time, in two runs each. The disks' time is for each write of all three replicas.

| Allowance | Failures of the test | Disks of 30 ms | 50 ms | 100 ms | Zones 100 ms apart | Their first second |
| --- | --- | --- | --- | --- | --- | --- |
| 256 KiB on top | 4 of 47 | 14.9, 14.6 | 8.1, 8.5 | 4.2, 4.0 | 8.6, 7.9 | 3.0, 4.4 |
| 128 KiB on top, and a floor of 256 | 1 of 54 | 14.1, 14.1 | 8.2, 8.0 | 3.7, 3.4 | 8.0, 8.3 | 3.2, 3.1 |
| A floor of 512 KiB | 0 of 51 | 13.4, 16.0 | 7.8, 7.3 | 2.7, 1.9 | 9.4, 8.8 | 3.6, 3.6 |
| **A floor of 256 KiB** | 0 of 66 | 13.4, 12.9 | 7.8, 7.7 | 2.2, 1.8 | 8.2, 8.2 | 2.1, 2.1 |

So large writes lose half their speed if every journal takes 100 ms for a write, a tenth at 30 ms, and some of their first second between distant zones. The higher floor was not chosen, since it would let each of many owners queue twice as much on a full link. That was not measured.

Three real nodes on four cores of a busy machine showed no change, in `bench frames-fsync` with 32 threads. With zones 1 ms apart they wrote 102, 111 and 107 MiB/s before, and 106, 109 and 105 after. At 20 ms they wrote 52, 52 and 53, and then 49, 54 and 54.

**Test.** `journal.TestASmallChangeDoesNotWaitForTheQueueOfPayloads`.
