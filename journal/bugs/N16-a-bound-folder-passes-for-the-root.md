# N16: a folder that was bound over its own mount passed for the root

Found by a new tester of the mount, a model.

## How it showed
A worker was kept to one show by `mount --bind /farm/show /farm`. After another worker had moved a job's folder, `../which` waited 12 s and gave ESTALE, and `getcwd` kept the old path.

## Cause
The mount follows a move by walking the new path from its root. It took whatever was on its folder for that, if the device was its own.

## Fix
The inode must be the root too. Otherwise root's mount makes another mount of itself, as it does once it has been detached.

## Test
`TestDotDotFollowsAMoveWhereAFolderCoversItsOwnMount`.

## Cost
On such a worker each call of the mount on its own files first makes that mount. That was not measured.
