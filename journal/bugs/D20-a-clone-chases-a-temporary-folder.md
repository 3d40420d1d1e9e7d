# D20: a clone chases a temporary folder until it gives up

**Found by** a developer, a model, who repeated every simulated test to find the unsteady ones.

**How it showed.** `TestACloneHasAllThatKeepsMovingInItsSource` failed in 3 of 5 runs with "keep being moved". A job made and removed one folder over and over, in a source whose owners remembered few arrivals.

**Cause.** The catch-up of [D4](D4-a-clone-lacks-a-renamed-folder.md) had two loops. A folder that was newer than its parent's last answer passed for an old one, so its removal demanded a whole round, which met the next such folder.
And once an owner had forgotten, each removed folder seemed to have passed its name on by a rename, so its successor was copied too.

**Fix.** The job asks the parent whether a folder that it meets late was made meanwhile. An owner that has forgotten still gives the arrivals that it has, and a `mkdir` among them proves that the name was free.
Of the 32 rounds that a clone may take, the test's clones took 4 to 32 before, 3 to 24 with the first half of the fix, and 4 to 9 with both, in 96 clones.

**Cost.** From the code: one more round trip for each folder that is met after the walk.

**Test.** `trees.TestACloneHasAllThatKeepsMovingInItsSource`.
