# Without root, the folder is bare for a moment between a dead mount and the next

**Found by** the authors, models, as what the fix of K9 leaves.

**How it showed.** With root mounting as a user does, a job that polled a dead mount's folder got ENOENT for a file of the tree while the next mount was made.

**Cause.** `fusermount3` refuses a folder that it cannot `stat`, so the dead mount must go first. That happens only once the cluster has answered, and lasts as long as two runs of the helper.

**Fix.** A user's mount over a dead one is refused, and the dead one stays. The error says to end the jobs and then to unmount. We first held that a refusal only leaves the user to make
the same gap by hand. But a user chooses the moment, and a script that restarts the mount does not. Closing the folder beneath by its mode makes the helper refuse it too.

**Test.** `mount.TestAUsersNextMountIsRefusedAndLeavesTheDeadOne`, and `TestRootsNextMountNeverBaresTheFolder`.

**Cost.** One more command after a kill, for people who try Shoal without root.
