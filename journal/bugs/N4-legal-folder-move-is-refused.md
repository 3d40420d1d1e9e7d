# N4: a legal move of a folder was refused

Found by the review of the whole system, a model.

## How it showed
A job had `a/b/c` open, and another mount moved `b` out of `a`. The job's move of `a` into `c` then failed with EINVAL in 19 of 20 tries.

## Cause
The kernel looks for a loop among the folders as it has them, without a request. The attributes of `c` were still valid, so nothing waited for the move of `b`.

## Fix
Rule 4 of [names without timeouts](../names.md): a folder's attributes are cached only under the leases of all folders above it, and a rename waits until all of those are in place.
Making every call wait for folders further up gave ESTALE in one run in eight of `TestAMovingFolderIsNeverStale`, so only renames do.

## Test
`TestAFolderCanBeMovedIntoOneThatHasJustLeftIt`.

## Cost
A move or a `chmod` of a folder drops the attributes of all folders below it that the kernel has. That was not measured.
