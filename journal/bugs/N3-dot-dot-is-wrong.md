# N3: `..` gave the wrong file, and `getcwd` lagged for seconds

Found by the review of the whole system and the tester of the mount, both models.

## How it showed
After another mount had moved a folder during a failover, `../f` read the old parent's file in 26 of 40 jobs. With no fault, `getcwd` gave the old path for 7.9 s. Once the first mount point was gone, both stayed wrong.

## Cause
The walk waited 1 s for the move and then went on, and the wait for the cluster counted towards that. A folder that moves often gets no lease, so nothing announced its next move. The mount reached itself only by its first path.

## Fix
Rule 4 of [names without timeouts](../names.md). A call that holds no lock waits for the move with no limit, and any other is sent back. A recent folder with no lease is polled until it has one. The mount finds its root by device, or mounts it again.
Renames that queue give way to a move that a caller waits for.

## Tests
`TestDotDotWaitsForAMoveThatIsHeldUp` and `TestDotDotFollowsAMoveBesideAQueueOfRenames`. `TestDotDotFollowsAMove` had failed on starved processors for the same reason.

## Cost
A recent folder with no lease is asked about twice a second. A call gives ESTALE if its folder cannot be moved for 6 s. `getcwd` still follows a moment after the move, since it asks the mount nothing.
