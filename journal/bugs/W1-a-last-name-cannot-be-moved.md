# W1: a file from a removed immutable tree cannot be renamed

**Found by** a tester of immutable files, a model.

**How it showed.** A file had one name in an immutable tree and one outside, as when two releases share it by a hard link. After `shoal rm` of the tree, every rename of the other name failed with EPERM.

**Cause.** The owner refused to move any file that had fixed attributes and one link. It took that link for the one in the tree, whose folder refuses the move anyway.

**Fix.** Only the folder decides. A kernel may keep the attributes of such a file for ever, so the move leaves its ctime alone, which POSIX allows.

**Test.** `mount.TestTheLastNameOfAFileFromARemovedImmutableTreeCanBeMoved`.
