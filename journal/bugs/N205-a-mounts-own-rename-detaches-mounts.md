# N205: a mount's own rename detached the mounts below the folder

Found by a tester, a model, and traced by another. It is the part of [U7](U7-a-walk-detaches-mounts.md) that 0.6.0 made worse, also known as W112. **Fixed.**

## How it showed
Two jobs kept calling `stat` on a folder with a tmpfs below it, and the same mount renamed it. Under Linux 6.12 the tmpfs was lost in 14 of 15 renames, against 3 with 0.5.0.

## Cause
A walk that has taken the folder's entry, and is then told that the name is gone, makes the kernel detach the mounts. Ending a lasting name sends every walker into such a look-up just as the rename leaves.

## Fix
The mount knows of its own rename beforehand. If anything is mounted on the tree, it shuts the parent's gate, and then makes sure that the name still stands. Each walk that has passed the gate began before the rename, so the folder is a right answer for it, however late it asks.
The others wait at the gate until the kernel has moved the entry, and then find none. While the renamer has the parent's lock, each look-up there is the check of an entry. Afterwards the caller's stack says so.

A first trial held the walkers in the same place, gave earlier ones 20 ms to pass, and renamed then. It kept 20 mounts of 20, but cost each rename those 20 ms, and lost to any walker that was slower.

If the rename is slow, walks that do not name the folder go on after 250 ms, and the others after 6 s. From then on those threads get the cluster's answer.

## Cost
Each rename of a folder reads the table of mounts. On a tree with mounts, paths through the parent wait for the rename.

## What is left
It stays under U7: another worker's rename, mounts that only another namespace has, and a walk that asks only after the rename's reply, if it is unseen or the rename was an exchange.

## Tests
`TestAWalkFromBeforeAMountsOwnRenameFindsTheFolderOnlyByTheRule` and `TestAMountsOwnRenameKeepsTheMountsBelowABusyFolder`.
The tests of another worker's rename run with lasting names again, and ask a bare FUSE server, and no longer Shoal's own mount, whether this kernel keeps mounts.
