# A few faults waited for good after a cut of thousands of mappings

**Found by** the authors, models, with the test for [M7](M7-cut-off-mapping-is-stale.md)'s many files.

**How it showed.** 4,000 files of one page were mapped through `O_RDWR` descriptors, each with a store and a thread that kept reading it. The cluster, the mounts and the test shared two busy processors. After a cut of a few seconds, a few fills never ended, while the nodes answered. That was 1 run in 7 when it was repeated for stacks. No wrong byte was seen.

**Cause.** A circle of three, of which the stacks showed four. The mount's call that lowers the size waited in the kernel's `truncate_pagecache` for the page of a held fill. A lapse's drop waited for that call, as it does while the lease lasts. The fill waited for the drop.

A fill is let past a drop to end such a call, but not once an earlier drop has gone ahead without it. So it took a lease that came and went twice. By reading, once was enough if the lease came back by a renewal, which wakes no fill.

**Fix.** The drop itself admits the fills that may go on. If one with pages is still held, the drop goes ahead as the earlier one did, and the file is dropped again when the call returns (`awaitFills` in `frontend/mount/pages.go`).

Admitting that fill was passed over: the earlier drop may still be giving the lease up.

**Test.** `mount.TestADropAClearingAndAFillDoNotWaitForEachOther` stages both states, and both hang without the fix. The load is `TestAllFaultsEndAfterACutOfThousandsOfMappings`, one of the costly tests.

With the fix, 14 such cuts ended and none stood still. Others were ended by the harness on overloaded processors, while their faults were still being served.

**Cost.** None.
