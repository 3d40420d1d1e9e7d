# S11: a `chown` and another mount's `fallocate` stalled each other

Found by a new tester of the mount, a model, in the first version of the fix for [S1](S1-former-owner-can-chmod.md). No release had it.

## How it showed
Each meeting stalled both for 3 s, and with eight jobs on each mount the stalls added up to 15 s.

## Cause
The announcement of the `chown` waited until the kernel took the new owner. The kernel takes nothing during a `fallocate`, which waited at the cluster behind the `chown`. The wait gave way only to a truncation.

## Fix
It gives way once the kernel has refused for 100 ms, whatever the call, and the mount goes on trying in the background. A change of the mode alone does not wait at all.

## Test
`TestAChownDoesNotWaitForAnotherMountsFallocate`.

## Cost
Such a meeting takes 100 ms. The new owner's `fchmod` can be refused if it comes straight after that `fallocate`.
