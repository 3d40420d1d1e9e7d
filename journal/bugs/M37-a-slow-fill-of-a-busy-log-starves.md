# M37: a page fault in a growing file never ended over a slow link

**Found by** a tester, a model.

**How it showed.** One worker appended to a log, and another touched its last byte through a mapping. That fault took 20 to 26 s, often until the writer stopped. It took only a busy link of 1 Gbit/s, or 60 ms between zones. Release 0.4.0 has it too.

**Cause.** Each append revokes the lease on the pages. A fill got 100 ms to end, and then had to read again, with no bound.

**Fix.** A fill's grace doubles each time that it has read in vain, up to 800 ms, but only while its lease lasts. After three such reads a fill of several pages is refused, so that the kernel asks for just the page that it needs.
The tester's case then had a longest fault of 3.7 s on the busy link, 3.9 s with 120 ms between zones, and 1.1 s at 4 MiB/s. Each figure is from one run.

**Cost.** A change can wait for a slow reader's fill for 800 ms, where it waited for 100. In that case the writer made 461 appends in 25 s, against 657 in the tester's run without the fix. After a refusal, those pages come one by one.
**What that left:** at 2 MiB/s beside an appender, a tester's mapping read 7 pages in 12 s, and none before the fix. Each fault probably begins its three reads anew.
By reasoning, a fault can still starve while every read of a single page takes over 800 ms.

**Test.** `mount.TestASlowFillOfABusyLogEnds`. Without the fix, both of its cases end only once the appends have.

The costly test of [A22](A22-appends-stall-beside-sendfile.md) failed in one of three runs after this fix, with a call of 10.2 s, just as a full run of the tests began on the same cores. The cause was not found.
Its load then ran five times with the fix and five times without, side by side. The slowest call took 3.2 s in both, and no grace was lengthened.

A tester, a model, later saw faults in a mapped log take up to 13.7 s with no slow link, at a load of 90 to 195 on 32 cores. The bytes were right. With no fault or resize, the longest took 10.2 s, against 8.6 on 0.5.0, and on one overloaded core 84 s against 85. That looks like the same starvation, but the cause was not proved.

## The second fix (F215)

A tester, a model, traced two causes. Each fault read a megabyte three times in vain, as guessed. And the way out did not work: the client widened the read of one page of a fresh chunk to the end of its megabyte, for a version that the next append replaced.

After one refusal the file is now filled page by page for 10 s, and a kernel's lone page is not widened. At 2 MiB/s a mapping then got all its 768 pages in 11 s, with no fault over 1.8 s. It had got 10 in 30 s.
The cost is that pages come one by one for up to 10 s after the appends have ended. `TestAMappingOfABusyLogKeepsUpWithANarrowLink` and `TestAPageOfAGrowingFileIsFetchedAlone` show it.

**Still open:** a fault starves while every read of one page takes over 800 ms. `mount.TestAPageOfABusyLogComesHoweverSlowEachReadIs` is marked.
The whole cure is that an append drops no page below the old end. That needs a second lease, for the bytes below it, which every drop, lapse and successor would have to keep apart. It was not built.
