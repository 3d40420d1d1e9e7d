# Slow journal disks in one zone held back all writers

**Found by** the tester of the core, a model.

**How it showed.** One zone's disks took 0.5 s a sync. Its nodes were relieved, and kept the third copies. Within a minute large writes fell from 32 MiB/s to 4, and waited up to 5 s, for as long as the fault lasted. With that zone dead they went on at full speed.

**Cause.** Writers are paced by the fullest replica. The slow volumes were full of records that had been trimmed. A replica that lags fills a file with each sync, and its janitor took two syncs to free one.

**Fix.** The janitor frees up to 32 files side by side. The finder's case then kept 32 MiB/s, with no write over 0.2 s, also at 1.5 s a sync.

**Test.** `volume.TestASlowDiskFreesFilesAsFastAsItFillsThem`, seen to fail without the fix.

**Cost.** None seen.

**Passed over.** Leaving a relieved replica out of admission. It would then be full just when a crash in another zone makes it needed for commits.
