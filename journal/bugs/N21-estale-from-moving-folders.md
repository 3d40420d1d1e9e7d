# N21: renames of folders that other mounts keep moving gave ESTALE

Found by the check of the record against every promise, and by a new tester of the fixes for names, both models.

## How it showed
One of 10,972 calls on moving folders failed after 2.07 s, while another mount's move was held up by a crash. And with no fault, 22 of 6,420 exchanges of two folders from two mounts failed.

## Cause
The first was read from its timing. A rename that starts in a misplaced folder was sent back after 1 s, in case it held the locks, and again on its repeat.

For the second, a log showed that the mount never sent a call back twice, so the other ESTALE was the kernel's own. The mount's walk had checked a name, a rename on the same mount had then moved the entry,
and the walk took its success for proof that the folder was still there. The next look-up was then told of a move that could not fail, and it did.

## Fix
A repeat looks every name up, so it holds no lock until it has passed the folder. Until then it now waits on. A walk that a rename has overtaken proves nothing.

## Tests
`TestARenameFromAMovedFolderOutlastsALongWaitForTheMove`, and `TestFoldersThatTwoMountsExchangeAreNeverStale`, which is a race that the old code loses only in some runs. The tester's load then made 8,166 exchanges with no error.

## Cost
None.
