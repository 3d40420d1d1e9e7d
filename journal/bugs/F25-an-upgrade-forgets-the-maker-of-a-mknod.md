# F25: a file from `mknod` stays mutable if it is open during an upgrade from 0.4.0 (open)

**Found by** a tester, a model.

**How it shows.** A job on a mount of 0.4.0 makes a file by `mknod` in a `--when-read-only` folder, as `tar --xattrs` does, and opens it. `shoal remount` upgrades the mount. The read-only file stays mutable after its close.

**Cause.** Only the maker's close publishes a file, and a flag of the handle says which that is. Release 0.4.0 hands over no such flag for a file from `mknod`. By our reading, the owner then also takes the maker for gone after two minutes, which leads to [F24](F24-a-chmod-publishes-an-open-file.md).

**Why it is open.** The same bug was fixed for `O_TMPFILE`, which the old handle does show. After `mknod` the handle looks like any other writer's, and to let any writer's close publish the file would bring back [F9](F9-a-half-written-file-becomes-immutable.md). Nothing else was tried.

**Test.** `mount.TestAFileFromMknodIsPublishedAfterAnUpgradeOfItsMount` runs only on request, since it builds 0.4.0.
