# N11: two workers both won the rename of a plain file

Found by the check of the record against every promise, the tester of the mount and the design review, all models.

## How it showed
Two mounts renamed `queue/job` to `done/job`, and both got 0. It took a file at the new name (9 of 60 races), a paused mount (3 of 6), or a mount in its own PID namespace (23 of 600).

## Cause
The kernel returns 0 without a request if both names give one inode. The mount prevents that with a stand-in for the second look-up, but the first name had come from the kernel's cache.
So it judged by that name's timeout whether a rename might hold it. A second look-up of the same name, or a pause, came after the timeout. Callers with no thread id had a timer of 200 ms.

## Fix
Rules 1 and 2 of [names without timeouts](../names.md): every look-up reaches the mount, and counts until the folder's lock has been in other hands. The ledger keeps it through a crash, also for callers with no thread id.
The first version gave each inode one stand-in, and so had two winners again when both look-ups got it.

A suspicion that a hard-linked file could have two winners across shards did not come true. A change hides the old name before it shows the new one, and two names count as links only if both stood at once.

## Tests
`TestOnlyOneWorkerClaimsATask`, `TestOnlyOneWorkerClaimsATaskAcrossACrash`, `TestOnlyOneWorkerClaimsATaskThatHasJustMoved`, `TestOnlyOneWorkerClaimsABusyFolder` and `TestRacingRenamesOfALinkedFileHaveOneWinner`.

## Cost
That of [the design](../names.md#what-each-design-costs). The ledger has a new kind of record, so a running mount of 0.2.0 cannot be restarted into this release.
