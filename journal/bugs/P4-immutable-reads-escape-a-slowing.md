# P4: reads of immutable files and snapshots escape a slowing

**Open** within one large file. A job that reads many files is slowed.

**Found by** a tester of projects, a model.

**How it showed.** At a limit of 10 MiB a second, `dd` read a cold immutable file at 533 MB/s, and one in a snapshot at 669 MB/s.

**Cause.** Such files are read through the kernel's cache. The mount does not delay a fill of pages, since another user may be waiting for the same page. It did not count fills either.

**Fix of part.** A fill now counts, and the user's next call waits for it.

**What remains.** Between two opens the mount sees nothing but fills, and a debt is at most 2 s. Delaying the fills would stall every job on the worker that shares the texture.

**Tests.** `mount.TestASlowedUserWaitsForTheImmutableBytesThatItHasRead` is for the fix. `TestASlowedUserIsSlowedWithinAnImmutableFile` is marked as expected to fail.
