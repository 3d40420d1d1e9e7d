# P3: a file stays in a project that has been removed

**Open** for counting and links. The quota is fixed.

**Found by** a tester of projects, a model.

**How it showed.** A library's texture had a hard link in a show, and the show was removed. An append to the texture gave EDQUOT, from a quota that no command listed or could lift.
A link beside it gave EXDEV, and a project that was made of the library counted 0 bytes.

**Cause.** An inode keeps its project's number for good, and nothing asked whether that project still existed.

**Fix of the quota.** A bank has no limit once its top folder is gone. Both are on one shard.

**What remains.** The file's own shard cannot tell that the project is gone. An adoption would have to ask, and retag the file. The checks of a vendor's calls rely on a tag never changing, so they would need a new argument.

**Tests.** `shard.TestAQuotaEndsWithItsProject` is for the fix. `TestAFileOfARemovedProjectCanJoinAnother` is marked as expected to fail.
