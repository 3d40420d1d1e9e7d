# Leads in backups, salvages and upgrades

These were suspected of 0.4.0.

| Lead | Outcome |
| --- | --- |
| A last record is damaged on one holder, and the other is declared lost | Reproduced within the last milliseconds before a crash, and fixed with [J13](bugs/J13-last-write-damaged-twice.md). |
| A salvage resumes a removal | Reproduced, as [R13](bugs/R13-a-salvage-resumes-a-removal.md). |
| A backup comes between a salvage and its repair | It was accepted, and is now refused: [R14](bugs/R14-a-backup-before-the-repair.md). |
| An intent holds nothing, and crashes its owners | Reproduced, as [R15](bugs/R15-an-intent-that-holds-nothing.md). |
| A salvage forgets a quota, the policy or evictions | Reproduced for the first two, and fixed with [R7](bugs/R7-a-restored-quota-does-not-bind.md) and [R8](bugs/R8-a-salvage-ends-the-schedule.md). |
| A salvage names a sound file whose shared layer has moved | Reproduced by `namespace.TestASharedLayerThatHasMovedIsNotInItsOldPack`, and fixed. It still names no snapshot that needs a missing pack. |
| A tree from a stopped bucket claims the old tree's last backup | Reproduced by `restore.TestEachFieldOfTheConfigurationHasAFate`, and fixed. |
| A salvage without a shard's newest checkpoint undoes immutability that kernels rely on | Not staged, and not prevented. The report now says to mount each worker again. |
| Seed 4,000,175 gives a time that is too early | [J25](bugs/J25-a-salvages-time-is-far-too-early.md) explains it. Run again, it still fails the check of closeness, and its time is true. |
| A flushed file with two names is lost in a salvage | The steps were not kept. A second way to that loss was reproduced, as [X1](bugs/X1-a-purge-forgets-a-files-oldest-names.md). |
| A listing's later page is falsely empty twice, and hides a checkpoint from a salvage | Refuted while the watermarks or the configuration are left, by `fsck.TestASalvageNoticesACheckpointThatEveryListingHides`. |
| `status` says that programs get EIO while none does | Not staged. It counts the nodes' failed reads, and not the programs'. It now says that they may. |
| A prune takes an expired run that it cannot read for a deleted one | Not staged. By the code, its packs then stay, which only wastes room. |
| A backup holds names and bytes that its snapshot does not | True by design, since it sends whole objects. A restored tree has no name for them. |
| X49: a node of 0.3.0 wakes after finalizing | Reproduced with the released program. In 30 s it only read the configuration and wrote its pulse. A mount that knew only its address read nothing stale, and a crash of its namesake held writes for 3.5 s. It never exits, which no fix can change. But its pulse could hide the namesake's, which is fixed as [O129](bugs/O129-a-lost-nodes-pulse-hides-its-namesake.md). |
| A command of 0.3.0 calls off `finalize --after` | Reproduced, and narrowed as [O128](bugs/O128-an-old-command-calls-off-finalizing.md). |
| X3: a backup is copied over a bucket, and `history/` is deleted too | Staged on real processes with 24 files, three undone runs and a salvage. All files were right if the tree had run since, whichever of the configuration and the watermarks was then lost. They were also right without a run if the watermarks were left, or if the copy had deleted all other objects. With no run, no configuration and no watermarks, all 24 had the undone run's bytes. That is the last state that was flushed, and nothing in the bucket then says that it was undone, so no fix is possible. [The procedure is withdrawn](restore.md). |
| A living owner waits for a salvage once its other two volumes are declared lost | Not repeated. In three simulated runs both were declared lost 40 ms after their deaths, and a write went on within 4.3 s with no salvage. |
| A snapshot from between two salvages passes the backup's guard | Reproduced, and fixed as [R23](bugs/R23-a-backup-from-between-two-salvages.md). |
| A backup's target lies inside another tree's prefix | It was not refused, and now is: [R24](bugs/R24-backups-inside-another-tree.md). |
| A backup repeats a refused storage class without end | Reproduced, and fixed as [R25](bugs/R25-a-refused-class-is-tried-for-ever.md). |
