# N13: a rename just after a crash of the serving process left a stale name

Found by the tester of the mount, a model.

## How it showed
A job renamed its file to `latest` just after a crash, and another mount then published over that. For 0.33 s the job still read its own file, in 8 of 10 rounds.

## Cause
The kernel carried the old name's timeout to the new name. The successor knew nothing of that timeout, and waited for its predecessor's only in a revocation, which its own change does not get.

## Fix
A file's name [has no timeout](../names.md). Inherited attributes are recorded as this process's own, so its own changes drop them too, and the separate path for them is gone. A busy folder's timeout is in the ledger.

## Tests
`TestARenameJustAfterACrashLeavesNoStaleName`, `TestASuccessorShowsNoOldMode` and `TestASuccessorWaitsOutABusyFoldersName`.

## Cost
That of [the design](../names.md#what-each-design-costs).
