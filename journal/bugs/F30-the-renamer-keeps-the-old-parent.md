# F30: on the mount that moved a folder, `..` stayed old after others had seen the move

**Open** for the callers below.

**Found by** a tester, a model, who tried the fix of [N25](N25-getcwd-lags.md).

**How it showed.** One worker moved a folder. Once another had listed it in its new place, a job inside it on the first read `../w` of the old parent, in 114 of 134 tries. Before N25's fix it did so in 1 of 153.

**Cause.** The kernel moves its entry only when the renamer acts on the reply, and nothing made a walk wait for that. N25's wait for followers came between the commit and the reply.

**Fix.** A caller that finds such a folder under its new parent waits for the reply. If it is known to hold no lock, it also waits until the kernel has unlocked the old parent, for up to 1 s. By reading, it was not enough to record the move later, since nobody waited for a folder that this mount was renaming.

**What is left.** A caller that the mount cannot see can still overtake the renamer as both wake. With a starved renamer that showed within three moves, in three runs of three. By reasoning, so can a caller that may hold a lock, and any caller if the renamer does not run for a second.
The mount learns that the kernel has acted only by queueing for the old parent's lock. Such a caller may have got that lock first, and would then wait for itself.

**Cost.** Jobs inside the folder wait for the rest of the rename. Each move of a folder to another parent takes one more notification to the kernel, and no message. This was not timed.

**Test.** `mount.TestTheMountThatMovesAFolderGivesNoOldParentOnceAnotherHasSeenTheMove`. The tester's script read the new parent in 283 of 283 tries.
`TestAStarvedRenamerLeavesNoOldParentOnceAnotherMountHasSeenTheMove` shows what is left, and runs on request.
