# A mapping gave old bytes on a mount that was cut off or stopped

**Found by** the review of the code, a model.

**How it showed.** In four ways: a mapping of 4 GiB, a mapping whose file was being truncated, `sendfile` beside an appender, and a mount that had been stopped.

**Cause.** Dropping a million pages takes longer than the margin of 700 ms. A truncation lets no page be written back, so the drop stuck at the first dirty one. A file with an appender kept its old size. An abort drops no page.

**Fix.** A large drop starts up to 450 ms sooner, and runs on up to eight threads. During a truncation each page gets a drop of its own, so a dirty one holds up only itself. The size is raised beside an appender too. A stopping mount drops all pages before it ends the connection.

A thread waits for each dirty page, so at most 1,024 can be passed, and with 2,048 about 20 looks of 32 were stale. Now the mount writes a file's stores back before the truncation begins, if over 1 MiB has been filled. It learns of that from the kernel's request for `security.capability`, which comes before write-back is blocked.

Two bounds are left, past which the bug remains. One is what eight threads can drop in about a second. The other is 1,024 pages that are dirty all the same: the kernel sends no such request after a `fallocate`, and other threads may store while the truncation waits. To bar their faults meanwhile was not tried, since the truncation's end waits for the pages that those lock. A mapping of 4 GiB on four processors went in time, but showed old bytes for 0.2 s in two runs in which those were busy; larger ones were not measured.

The first bound also counts files. A tester of the clients, a model, mapped 3,000 files of one page through `O_RDWR` descriptors on three busy processors, and about half showed old bytes for 2 to 5 s; with 1,000 none did. A lapse now drops a small file without opening it, but on crowded processors, where the mount got a quarter of one, 1,328 were still stale. A quarter of its time went into each file's own retries for a lease, which is the next thing to try. On such processors the mapping of 4 GiB was stale for 1.9 s.

**A second design, built.** Have the watch make the kernel take a mapped file's attributes after a `fallocate`, so that the next truncation is announced again. The marked test still failed in 2 runs of 2; why was not found.

**What failed first.** By reasoning: the owner could wait longer for a large file, but a new owner does not know who has pages, and would hold up every write to such a file. Bounding what a mount may have mapped would make large caches thrash.

**Test.** `mount.TestALapseDropsThePagesBehindADirtyOne`, `mount.TestALapseHidesNoAppendAndLeavesNoWrongSize`, `mount.TestAMountThatIsStoppedSavesItsStoresAndLeavesNoPage`, `mount.TestALapseDropsThousandsOfDirtyPagesDuringATruncation`. `mount.TestALapseDropsThousandsOfDirtyPagesDuringAnUnannouncedTruncation` shows what remains, and is marked as expected to fail. `mount.TestALapseDropsThePagesOfThousandsOfFilesInTime` shows the many files, and runs only on request. The large mapping has no test in the project, since it needs that much memory and idle processors.

**Cost.** A late heartbeat drops a large mapping sooner. A truncation first writes back stores that it is about to cut off.

**By default** there are no dirty pages, since [writable shared mappings are refused](../mappings.md), so only the first bound remains. No exact fix or refusal exists for it. A page that is present is used without a request (`filemap_map_pages` in `mm/filemap.c`), the only way to take it back visits each page (`invalidate_inode_pages2_range` in `mm/truncate.c`), and FUSE reports no `mmap` that the mount could refuse. By reasoning, NFS promises less: it drops a mapping's pages only when some call revalidates the file, so a cut-off client shows old bytes for as long as the cut lasts.

## Making the drop win its race
The drops ran at the priority of the jobs that they raced, and only a single large file got a head start. Four changes went in together (`frontend/mount/pagebudget.go`):

- A lapsed file with over 1 MiB of pages is dropped on real-time threads.
- The head start goes by the pages and the number of all the open files.
- One real-time thread sweeps the small files before their lapses begin. While over 32 files are being dropped, the requests for new leases wait, for 700 ms at most.
- A mount keeps at most 2 GiB of pages of changeable files for each of its processors. Past that it drops those of the largest files.

Twelve busy loops shared three processors with three nodes and the mount, which was then cut off. The table gives the seconds from the return of `shoal dev fault cut` until 98% of the mapped pages were gone. A lease has 3 s at most.
That command was starved too, so every figure may be too low by a second or so. The builds ran one after another, and the compiler ran beside some runs.

| mapped | before | without the sweep | with it |
| --- | --- | --- | --- |
| one file of 4 GiB | 10.5, 10.0, 8.0 | 2.5, 2.1, 2.8 | not run |
| 40 files of 100 MiB | 4.6, 6.2, 6.7 | 1.5, 1.5, 1.9 | not run |
| 8,000 files of 16 KiB | 3.0, 7.7, 3.8 | 2.8, 4.2, 3.7 | 1.4, 1.6, 1.3, 1.3 |

We had guessed that the retries were what held many files up. Holding them back, with a real-time thread for each file's drop, gained little: each file's goroutine must first get a processor in the ordinary way.

It is still a race, and a mount without root has no real-time priority. A drop that loses it now [makes the mapping fail](U3-dead-mount-keeps-pages.md#failing-afterwards).

**Cost.** A lapse takes processors from the jobs while it drops. A job that keeps using more than the bound fills its pages again and again; immutable files do not count. Neither was measured.

**Test.** `mount.TestPagesPastWhatALapseCouldDropAreDroppedEarly` shows the bound. `TestALapseDropsPagesThoughJobsHaveAllTheProcessors` holds back every drop at an ordinary priority, and fails without the priority or the sweep.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. On NFS a mapping showed old bytes with no fault at all. Of the two ideas above, the retries were then held back, and gained little. To bar faults during a truncation would have them hold pages for which its end waits, and could only narrow the case of `--writable-mappings`. Whatever is built, the drop stays a race.
