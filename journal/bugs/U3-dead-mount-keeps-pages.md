# A mapping keeps old bytes once both processes of its mount are dead (open)

**Found by** the review of the code, a model.

**How it showed.** After SIGKILL to both, a job went on reading bytes that another worker had overwritten.

**Cause.** `fuse_abort_conn` in `fs/fuse/dev.c` ends requests and drops no page, and a page that is mapped is read with no fault.

**Why it stays.** Only a holder of the device can drop pages, and none is left. Either process alone now does it for the other. Under systemd [the next keeper does it](../systemd-store.md), if it starts within the lease. Without systemd the job's next call on the mount fails with ENOTCONN. Frozen processes are replaced only after 10 s, since a watchdog that beat the lease would kill keepers on busy workers.

**A second design, tried from outside.** After both processes had been killed, a third borrowed the job's descriptor with `pidfd_getfd` and mapped it, which drops the pages with no request (`fuse_file_mmap`). The job's next access then failed, as it should. A file whose descriptor the job had closed could not be opened through `map_files`, and took `process_madvise` with `MADV_PAGEOUT`. That passes over a page which two processes have mapped (`madvise_cold_or_pageout_pte_range` in `mm/madvise.c`). So the next mount could clear some of the old one's pages, by a scan of every process. It was not built in: other workers may write 3 s after the death, whether or not a next mount has come, and nothing runs at all while both processes are frozen.

By reasoning, a thread that is blocked in a drop when the process dies would finish it after the abort. But the abort comes only when the last descriptor of the device is closed, which waits for that thread.

**Test.** `mount.TestAKilledServiceLeavesNoOldPage` passes. `TestAKilledMountLeavesNoOldPage` has no manager, and is marked as expected to fail. The way round is to end a worker's jobs with its mount.

## Failing afterwards
A job that had read old bytes used to go on with new ones, and could finish a wrong frame. Now a mount notes each drop that ends after the pages' lease. If any of those pages turns out to have changed meanwhile,
the handles that were open at that drop get no page again, so their mappings give SIGBUS (`frontend/mount/latepages.go`). Later opens and unchanged files are not affected.
A drop that the keeper has begun in time, for a serving process that is only slow, counts as being in time.

This does not take the old bytes back. A job sees no error if it ends first, or touches only pages that a later job has filled again. Nor does it if the serving process is replaced, since the note is only in its memory.

**Cost.** A job can be failed although it did not read the page that changed. At first [any change of the file](M33-a-pause-fails-a-sound-mapping.md) was enough.

**Test.** `mount.TestAMappingThatHasShownOldBytesFails`, with a twin that leaves the rule out.

## Why writers are not refused instead
A mount could log that it has pages of a file, and the owner could refuse changes while that mount is silent. This was reasoned, and not built.
To the owner, a frozen mount under a running job and a machine that has lost its power are the same silence. So any time after which it lets a writer in leaves this bug, and with no such time
every dead worker bars its mapped files until an operator acts. Workers die far more often than both processes of a mount freeze.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. Only a running mount can drop pages, and on NFS a mapping showed old bytes with no fault at all. To refuse changes while a mapper is silent would let one dead worker stop every writer.
