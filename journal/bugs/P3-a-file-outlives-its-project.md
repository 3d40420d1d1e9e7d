# P3: a file stays in a project that has been removed

**Found by** a tester of projects, a model.

**How it showed.** A library's texture had a hard link in a show, and the show was removed. An append to the texture gave EDQUOT, from a quota that no command listed or could lift.
A link beside it gave EXDEV, and a project that was made of the library counted 0 bytes.

**Cause.** An inode keeps its project's number for good, and nothing asked whether that project still existed.

**Fix of the quota.** A bank has no limit once its top folder is gone. Both are on one shard.

**Fix of the rest.** A link asks whether the file's project has ended, but only where it would otherwise give EXDEV. An adoption that meets another project's file leaves a claim on it.
A shard that has claims keeps asking whether those projects have ended, and then retags the files. So it does not matter whether the library becomes a project before the show is removed, or after.

**What that broke.** Nodes remember which inodes a vendor may name, and had relied on a tag never changing. The removed show's vendor could have followed the file into the library.
Clearing those tables would miss a node that is cut off. So a node now believes for only 2 s that a project exists, and no file is retagged until that has passed.
That costs one call for each node and vendor in 2 s, and a vendor's calls wait while its top folder's shard fails over.

**Tests.** `shard.TestAQuotaEndsWithItsProject`, `TestAFileOfARemovedProjectCanJoinAnother`, `TestAFileOfARemovedProjectCanGetAnotherName` and `TestASharedFileGoesToTheProjectThatOutlastsItsOwn`.
