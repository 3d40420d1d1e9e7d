# N2: a job on a busy processor found a name that had been renamed

Found by the review of the whole system and the design review, both models.

## How it showed
Jobs at nice 19 kept calling `stat` on a file, which was renamed twice. In round 15 a later `stat` found an old name.

## Cause
The kernel starts a timeout when the caller wakes, on an entry that a rename may have moved by then. The mount allowed 50 ms for that.

## Fix
Files and absent names get no timeout. A busy folder's is waited out from when each caller is seen to have run, however long that takes, and also past the end of the lease: see [rule 5](../names.md#what-went-wrong-with-rule-5).
Attributes had the same mistake, and a revocation now drops them even if their timeout seems to be over.

## Tests
`TestALateTimeoutDoesNotFollowARename`, `TestARenameWaitsOutABusyFoldersName` and `TestACallerThatOutsleepsTheLeaseRevivesNoName`. The last two each have a twin that leaves the rule out.

## Cost
That of [the design](../names.md#what-each-design-costs). Beside starved callers a rename of a busy folder took up to 1.9 s. After a restart of a mount's serving process, look-ups of folders wait 120 ms.
