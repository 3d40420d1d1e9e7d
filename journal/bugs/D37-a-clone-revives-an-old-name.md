# D37: a clone has a path that never existed

**Found by** a tester, a model, with random moves of links and folders on real processes.

**How it showed.** In 4 of about 120 clones, a file had a name that it had lost long before, in a folder under its newest name.

**Cause.** For a folder that arrives, the catch-up asks for all that has ever arrived in it. It could give a restless file any of those names that was free. That rule is sound only for arrivals since the round before.

**Fix.** An arrival that may be from before its folder was listed counts only if the name has lasted.

**Cost.** From the code: a file that has moved on from such a folder can take one more round.

**Test.** `trees.TestACloneRevivesNoNameThatAFolderLostBeforeItArrived`, seen to fail without the fix.
