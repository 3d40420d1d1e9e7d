# S13: the new owner of an open folder can be refused for a moment

Found by a new tester of the mount, a model. It is what is left of [S1](S1-former-owner-can-chmod.md). **Partly fixed.**

## How it showed
A job had a folder open, and another mount gave that to the job's user. Its `fchmod`, `fchown` and `futimens` gave EPERM, also 2 s later.

## Cause
The kernel checks the owner for these calls without a request. A folder's lease is revoked before its change, when the new owner is not known yet. Only an open file has a lease that is revoked afterwards.

## Fix so far
After each such revocation the mount asks until it has a lease again, and gives the kernel any new owner. That takes some milliseconds, which the `chown` does not wait for. It also needs the lease,
which the mount keeps for the 64 or more folders that it used last. A whole fix needs a record of open folders in the ledger, and a second round of revocation for them.

Two shorter ways were thought through. The owner could name the new user in the revocation, but the kernel would then obey a `chown` that does not show yet, and the mount needs the lease all the same.
Or `opendir` could take the lease that an open file has, which would cost each listing of a walk a request more. Neither was built.

## The way round
Repeat the call, or give the folder's path. A former owner is always refused.

## Tests
`TestOnlyThePresentOwnerCanChmod`, and `TestTheNewOwnerOfAnOpenFolderCanChmodItAtOnce`, which is expected to fail.
