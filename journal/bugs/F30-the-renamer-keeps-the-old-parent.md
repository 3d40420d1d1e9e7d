# F30: on the mount that moved a folder, `..` stayed old after others had seen the move

**Found by** a tester, a model, who tried the fix of [N25](N25-getcwd-lags.md).

**How it showed.** One worker moved a folder. Once another had listed it in its new place, a job inside it on the first read `../w` of the old parent, in 114 of 134 tries. Before N25's fix it did so in 1 of 153.

**Cause.** The kernel moves its entry only when the renamer acts on the reply, and nothing made a walk wait for that. N25's wait for followers came between the commit and the reply.

**The first fix.** A caller that finds such a folder under its new parent waits for the reply. If it is known to hold no lock, it also waits until the kernel has unlocked the old parent, for up to 1 s. By reading, it was not enough to record the move later, since nobody waited for a folder that this mount was renaming.

**What that left.** A caller that the mount cannot see can still overtake the renamer as both wake. With a starved renamer that showed within three moves, in three runs of three. By reasoning, so can a caller that may hold a lock, and any caller if the renamer does not run for a second.
The mount learns that the kernel has acted only by queueing for the old parent's lock. Such a caller may have got that lock first, and would then wait for itself.

**The second fix.** The mount now has two more proofs, which need no lock (`departures.go`). It watches the renamer's thread, and it opens the folder by its handle and asks the kernel for `..`. So every caller waits until the kernel has acted.
Time no longer lets anybody go on. If no proof comes within 4 s of the reply, the caller gets ESTALE, after which the kernel repeats a walk once. A mount without root that cannot see the renamer has only the lock, so a caller that holds it waits for those 4 s.
A successor does not know of a rename that its predecessor has answered. By reasoning, that matters only if the renamer gets no processor throughout the restart.

**Cost.** Jobs inside the folder wait for the rest of the rename. Each move of a folder to another parent takes one more notification to the kernel, and no message. This was not timed.

**Test.** `mount.TestTheMountThatMovesAFolderGivesNoOldParentOnceAnotherHasSeenTheMove`. The tester's script read the new parent in 283 of 283 tries.
`TestAStarvedRenamerLeavesNoOldParentOnceAnotherMountHasSeenTheMove` failed in its second round before the second fix, and passes all 30 with it. It starves a process, and so is among the costly tests.
