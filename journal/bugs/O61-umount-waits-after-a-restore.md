# Plain `umount` waits on a mount that has outlived a restore (open)

**Found by** the tester of the operator's tools, a model.

**How it showed.** The manual said to mount again, and `umount FOLDER` never returned.

**Cause.** The `umount` of util-linux 2.38 calls `stat` on the folder first. Such a mount's calls wait by design ([O13](O13-mount-outlives-a-restore.md)). `umount -c` and `systemctl stop` work.

**Fix.** None was built. Every walk asks for the root's attributes too, so failing that request would end all jobs when nodes are started on a backup by mistake. Answering it from memory would be a stale `stat`. Telling `umount` from other callers by its name would be a guess.

**Test.** `mount.TestTheFolderOfAMountThatOutlivesARestoreCanBeLookedAt` fails, and runs on request.
