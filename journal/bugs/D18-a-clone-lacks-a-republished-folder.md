# D18: the fix of D4 lost a republished folder, and opened a closed one

**Found by** a tester, a model, on real processes.

**How it showed.** 1. A job filled `tex.new`, exchanged it with `tex`, and removed the old folder. The clone succeeded without `tex`.
2. A folder got mode 0700, and a private file was then moved in. The clone had the file, in a folder of mode 0755.
3. One rotation of 40 numbered files failed the clone.

**Cause.** The catch-up went by inodes alone. It dropped the old `tex`, and had the new one already, half filled, as `tex.new`. It gave a folder the rights from its first listing, though it added later arrivals.
A file that lost its name in the clone was placed again only in the next of 32 rounds.

**Fix.** A dropped folder's name is copied again if a rename may have passed it on. A folder whose entries have changed gives its group and others only what each of its modes gave, and a new owner or ACL then fails the clone.
Displaced files are placed within the round.

**Cost.** One more round trip for each folder that is dropped.

**Test.** `trees.TestACloneHasAFolderThatWasRepublishedByAnExchange`, `trees.TestACloneKeepsStrangersOutOfAFolderThatWasClosedMeanwhile` and `trees.TestACloneFollowsALongRotation`.
