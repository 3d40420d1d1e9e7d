# S13: the new owner of an open folder can be refused for a moment

Found by a new tester of the mount, a model. It is what is left of [S1](S1-former-owner-can-chmod.md). **Fixed for an open folder.**

## How it showed
A job had a folder open, and another mount gave that to the job's user. Its `fchmod`, `fchown` and `futimens` gave EPERM, also 2 s later.

## Cause
The kernel checks the owner for these calls without a request. A folder's lease is revoked before its change, when the new owner is not known yet. Only an open file has a lease that is revoked afterwards.

## Fix
An open folder now has that lease too (`frontend/mount/openfolders.go`). `opendir` takes it, the ledger has each open, and the mount gives the kernel the new owners before the `chown` returns.
One mount gave an open folder back and forth for 30 s while both renamed it. None of 1,913 calls of `fchmod` on the other was refused, and the longest call took 0.24 s.

A new tester of that fix, a model, found that a mount's own `chown` missed a [twin](N18-a-twin-splits-a-moved-folder.md) of the folder, since it revokes nothing there. The twins are now told too (`TestAChownReachesAFolderThatIsOpenUnderItsOldPath`).

The first fix only asked after each revocation until it had a lease again, which the `chown` did not wait for. That stays, for folders that are held in other ways.

## A look-up without a lease
`TestTheNewOwnerOfAFolderThatIsOnlyHeldCanChmodItAtOnce` later failed once in CI, and in 25 of 180 traced runs on crowded cores. 0.6.0 has the same code.
The first guess was a reply that brought the old owner back, as in [N201](N201-an-old-mode-comes-back.md). A trace of each reply and revocation showed that the mount had heard nothing at all.

The look-up of the `O_PATH` open had got no lease on the folder's permissions, so the `chown` had nothing to revoke. An owner withholds that lease while a record about the folder is pending, as just after a `mkdir` across shards. It also does so after two changes in a row, and from a request that has waited for 250 ms.
The path of such a descriptor lagged after a rename, too. A `chdir` already took the lease on the owners in that case, and now an open with `O_PATH` does. That costs it one round trip, and only when the first lease is missing.

Reading showed a second hole. A request for the lease on the owners that had waited for 250 ms got an empty reply, which the mount took for a grant. The client now asks again, as the mount already did for a file's size.

`TestAFolderThatIsHeldJustAfterAChangeHasItsNewOwnerAndPathAtOnce` and `shard.TestAFoldersOwnersAreLeasedHoweverLongTheirOwnerTakes` stage the two, and fail every time without the fixes.

## What is left
The kernel tells a mount nothing of an `O_PATH` descriptor, so a `chmod` through one can still be refused for a moment, unless the folder is among the 64 last used. Those get the lease as the `chown` begins, as for [N25](N25-getcwd-lags.md). A `chown` that overlaps the open itself can be missed too. An `fchmod` can be refused while the mount has no lease, as in a cut, since the kernel sends nothing that could wait.
The revocation also gives way after 1 s, in case a rename of the folder holds the push up and waits for this mount. Repeat the call, or give the folder's path. A former owner is always refused.

## Tests
`TestTheNewOwnerOfAnOpenFolderCanChmodItAtOnce`, `TestOnlyThePresentOwnerCanChmod` and `TestTheNewOwnerOfAFolderThatIsOnlyHeldCanChmodItAtOnce`. `TestTheNewOwnerOfAFolderIsNotRefusedByAMountThatHasMissedTheChown` is expected to fail.

## Cost
A mount's first `opendir` of a folder takes one more request to its owner, by a new method. A `chown` of a folder that another mount has listed waits for one more round of messages. Neither was timed.
