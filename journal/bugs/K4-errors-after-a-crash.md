# K4: a crash or a remount gave programs ESTALE or EACCES

Found by the review of the whole system, a model.

## How it showed
With a node down and the serving process crashed, 11 of 16 jobs got ESTALE from a rename. After a restart with a file mapped, users were refused public files for a moment.

## Cause
The successor assumed for 2 s that any rename had had its one bounce, and a failover outlasts that. And it answered its own first call with a root of mode 0, which the kernel then held against everybody.

## Fix
[No rename is bounced](../names.md) for a timeout any more, and the ledger says which threads may have had their repeat. The kernel is made to discard the reply to the mount's own GETATTR of any folder.

## Tests
`TestARenameOfAFileNeedsOneRequest` and `TestASuccessorLetsUsersThroughTheRoot`.

## Cost
None beyond that of the design.
