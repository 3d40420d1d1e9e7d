# F25: a file from `mknod` stayed mutable if it was open during an upgrade from 0.4.0

**Found by** a tester, a model.

**How it shows.** A job on a mount of 0.4.0 makes a file by `mknod` in a `--when-read-only` folder, as `tar --xattrs` does, and opens it. `shoal remount` upgrades the mount. The read-only file stays mutable after its close.

**Cause.** Only the maker's close publishes a file, and a flag of the handle says which that is. Release 0.4.0 hands over no such flag for a file from `mknod`. By our reading, the owner then also takes the maker for gone after two minutes, which leads to [F24](F24-a-chmod-publishes-an-open-file.md).

**Fix.** This release marks every handle, as the maker's or as another's. An inherited writer with neither mark may be the maker. The last such handle of a file reports its close as a doubtful one, and the owner counts that only if this client has made the file.
To let any writer's close publish the file would have brought back [F9](F9-a-half-written-file-becomes-immutable.md).

**Cost.** One commit at the close of each file that was open for writing during that upgrade.

**Test.** `mount.TestAFileFromMknodIsPublishedAfterAnUpgradeOfItsMount`, which was marked. It now also has other writers.
