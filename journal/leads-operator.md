# Leads in the operator's tools

| Lead | Verdict |
| --- | --- |
| A salvage silently drops an unusable checkpoint that the configuration names | Fixed: [O24](bugs/O24-unusable-checkpoint-is-dropped-in-silence.md) |
| A restored run reuses the undone run's names for packs | Fixed: [O27](bugs/O27-salvage-with-no-lineage.md). Where the undone run's objects were deleted first: [O31](bugs/O31-a-node-outlives-a-restore.md) |
| Waiting nodes join a backup that is half copied | Fixed: [O27](bugs/O27-salvage-with-no-lineage.md) |
| An empty later page of a listing hides the newest checkpoint from a salvage | Fixed with [T3](bugs/T3-empty-listing.md): every page is vetted, and a salvage lists until two listings agree |
| `credential revoke` accepts the nodes' only credential if it cannot reach them | Fixed: [O17](bugs/O17-undo-makes-a-cluster-look-dead.md). With no node running it is accepted on purpose, since a leaked one must not wait for a start |
| `fsck` waits for ever on an object that gives 500 | Fixed: [O29](bugs/O29-fsck-waits-for-a-failing-object.md) |
| `fsck` fails for 140 s after the files that a salvage listed are removed | Ruled out. Until the purge a descriptor may still read such a file and get EIO, so the finding is true. The manual says so |
| `node lost` gives up after four throttled GETs | Fixed: commands wait for about a minute (`config.NewPatientStore`) |
| `shoal remount` hangs on a mount that has outlived a restore | Ruled out as a hang: it ends at its `--timeout`, and the mount's calls wait by design ([O13](bugs/O13-mount-outlives-a-restore.md)). Its error now says to mount again |
| X5: a disaster seed leaves a pack with a bad block | Fixed: [O12](bugs/O12-fsck-fails-for-good-after-a-salvage.md) |
| X23: a salvage undoes a write whose bytes are lost, so the file has older bytes | Ruled out. It is not silent: the salvage lists the file, `fsck` names it, and writers get EIO. Giving EIO instead was built twice, and takes flushed bytes with it ([salvage](salvage.md#bytes-that-are-described-and-lost)) |
| X32: `fsck` cannot check a shard with over a million names from other shards | The manual was out of date. Reports come in pages (`audit.TestAReportLargerThanAFrameArrivesWhole`) |
| A client that stays through the salvage of a lost configuration does not follow the new one | Fixed with [O9](bugs/O9-the-ways-back.md), and without watermarks with [O27](bugs/O27-salvage-with-no-lineage.md) (`fsck.TestAClientStaysThroughTheLossOfTheConfigurationAndTheWatermarks`) |
| `shoal start --addr` after a restore asks for `--bucket` | Reproduced on real processes, and no bug. It asks only if the backup lacks a revocation that is noted beside the credential, since only the bucket's history can tell whether that still holds. It changes nothing, and with `--bucket` the start works and the credential stays out. After a plain stop `--addr` is enough |
| A salvage that is killed after its last step cannot print its report again | Fixed: [O47](bugs/O47-a-killed-salvage-loses-its-report.md) |
| A republished file can still lose both versions in a salvage ([O15](bugs/O15-republished-file-vanishes.md)) | Fixed by [publication notes](what-a-salvage-must-tell.md) |
| "Mount again" after a restore does not work as written (the tester of the operator's tools, a model) | The manual was wrong. The fstab helper leaves a live mount alone, and plain `umount` waits in its `stat` of the folder. It now says to use `umount -c` first. The wait is open as [O61](bugs/O61-umount-waits-after-a-restore.md) |
| `credential issue` on a file that has been revoked reports success | Fixed: [O53](bugs/O53-a-revoked-file-is-issued-again.md) |
| `--start-empty 0` gives a root that is open to all | Fixed: [O56](bugs/O56-start-empty-opens-the-root.md) |
| `fsck --resume` uses results of any age | Open: [O59](bugs/O59-a-resumed-check-uses-old-results.md) |
| After a salvage `status` said that programs get EIO, while none did (a tester, a model) | Not followed up, for lack of time |
| `fsck` twice named damaged files that read without an error (the same tester) | Not reproduced. That is expected of a file whose lost writes a salvage has undone, and of one whose sound bytes are still in a cache. Which it was is not known |
| A flushed file with two names was lost once after a salvage, with a half-done link and rename and then a removal (the same tester) | One way to that was found by reasoning, reproduced and [fixed](what-a-salvage-must-tell.md#a-purge-that-asked-only-the-last-name). The tester's own steps were not kept, so it may have had another cause |
| If shard 0's objects and the watermarks are both gone, a salvage gives a root of mode 1777 and says that flushed data is kept (a tester of the fixes, a model) | Fixed. Nothing then shows whether the shard ever had a checkpoint, so the salvage now asks for `--start-empty 0`, which gives mode 700 (`fsck.TestARootThatIsLostWithTheWatermarksIsNotOpenedToAll`). Any other shard without objects is still taken for one that was never used |
| A stop by SIGTERM took 102 s when one node of six could store (the tester of the last fixes, a model) | Fixed, as [X63](bugs/X63-a-stop-waits-between-witnesses.md) |
| `metrics.TestShardsWhoseUnflushedDataIsAwayAreNotCalledServed` once found no unreadable shard, under the race detector | The test's staging was wrong. We guessed that the data had been copied within the drain's 7 s, but a trace showed no copy. The new owner keeps what it has read ahead from a replica for a minute, and the test waited 40 s, so about half of the stranded shards stayed readable, and rarely all. It now waits out the minute, picks leavers that strand a shard, and wants the exact count. |

[Later leads](leads-recovery.md) concern backups, salvages and upgrades.
