# J32: a small change waits for several writes of a slow, saturated disk

**Found by** a chance failure in CI. **It is open.**

**How it shows.** The test makes five small changes beside 128 writers, on disks that take 100 ms, and allows each 500 ms. Under the race detector it failed 16 of 240 runs, and 3 of 120 on 0.4.0.
In 120 runs without the limit, the first two changes took at most 390 ms, and the fifth up to 700 ms.

**Cause.** By reading, a volume may owe what it acknowledges in 150 ms and twice its distance, and its quickest answer counts as that distance. A slow disk thus earns a queue of 350 ms, which takes about a second to build up.
The change's own write comes on top, and since [J13](J13-last-write-damaged-twice.md) a second sync too.

**What is left to try.** The distance could leave the disk's time out. That was not built.

**Tests.** `journal.TestASmallChangeDoesNotWaitForTheQueueOfPayloads` keeps its limits, and runs on request. CI runs only its first two changes, in `TestASmallChangeDoesNotWaitForTheQueueOfABurstThatHasJustBegun`, which is a weaker check.
