# N32: a walk in a moved folder gave ESTALE behind a stuck rename

Found by a developer, a model, who went through each way in which `TestAMovingFolderIsNeverStale` could fail on a slow machine. The manual admitted it.

## How it showed
Another mount moved a job's folder while a rename on the job's own mount waited 15 s for the cluster. The job's `stat` of `..` failed with ESTALE after 12 s.

## Cause
The mount stopped trying to move a folder after 6 s, whatever had refused it, and sent the caller back. The kernel repeats a call once. That limit was meant for a new path which another file system covers.

## Fix
The two differ in their error. While only a lock is in the way, a caller that is known to hold none waits on. Any other is still sent back, since it may be the one that has the lock.

## Test
`TestDotDotWaitsForAMoveThatIsHeldUp`, which now holds the rename for 15 s.

## Cost
Such a call waits for as long as the rename does. It can be killed.
