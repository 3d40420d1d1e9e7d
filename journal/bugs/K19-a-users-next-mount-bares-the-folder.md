# Without root, the folder is bare for a moment between a dead mount and the next

**Found by** the authors, models, as what the fix of K9 leaves.

**How it showed.** With root mounting as a user does, a job that polled a dead mount's folder got ENOENT for a file of the tree while the next mount was made.

**Cause.** `fusermount3` refuses a folder that it cannot `stat`, so the dead mount must go first. That happens only once the cluster has answered, and lasts as long as two runs of the helper.

**Fix.** None is in a user's power. Closing the folder beneath by its mode makes the helper refuse it too. Refusing to mount would leave the user to make the same gap by hand, and a longer one.

**Test.** `mount.TestAUsersNextMountNeverBaresTheFolder` is expected to fail. `TestRootsNextMountNeverBaresTheFolder` passes.

**Cost.** None.
