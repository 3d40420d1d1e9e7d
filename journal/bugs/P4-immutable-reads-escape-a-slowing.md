# P4: reads of immutable files and snapshots escape a slowing

**Found by** a tester of projects, a model.

**How it showed.** At a limit of 10 MiB a second, `dd` read a cold immutable file at 533 MB/s, and one in a snapshot at 669 MB/s.

**Cause.** Such files are read through the kernel's cache. The mount did not delay a fill of pages, since another user may be waiting for the same page. It did not count fills either.

**Fix.** A fill now counts. That alone did not hold within one large file, since a debt is at most 2 s. So a fill of an immutable file or a snapshot is also delayed, until another user opens or reads that file, as in [P5](P5-a-slowed-job-holds-its-folder.md).

**Limit.** Mapped pages of a file that can change are still not delayed, since a writer on another worker would wait for them.

**Tests.** `mount.TestASlowedUserWaitsForTheImmutableBytesThatItHasRead` and `TestASlowedUserIsSlowedWithinAnImmutableFile`.
