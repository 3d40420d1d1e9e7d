# A49: an unseen append overwrites while a raise of the size is late

**Found by** the fixer of [A48](A48-an-append-without-the-lock-overwrites.md), a model, who looked for other ways to narrow the range too soon.

**How it showed.** A test held up the thread that raises the kernel's size. Another mount appended, and an append by flag through io_uring then overwrote that record, with no error.

**Cause.** A raise can block on a page, so the mount waits only until the size shows, or for 0.5 s. It took the size for raised in either case, and so dropped the old end from [the range](../old-ends.md).
By reading, a late raise could also give the kernel a size that a truncation had taken out of the range.

**Fix.** The size stays marked as too small until a raise is known to have worked. The range covers each size that is on its way to the kernel.

**Cost.** While a raise is that late, the next call tries again, and can wait for another 0.5 s.

**Test.** `mount.TestAnUnseenAppendBeforeALateRaiseOverwritesNothing`. The case with a truncation has no test.
