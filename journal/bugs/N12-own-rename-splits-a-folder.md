# N12: a mount's own `mv` took the working directory from its jobs

Found by the check of the record, and the testers of real programs and of the mount, all models.

## How it showed
After `mv shot shot_v2; ls shot_v2`, `getcwd` failed for good in 24 of 24 jobs inside. A lock on the folder had two holders, and mounts below it were detached. After the same on a file, `lchmod` and `O_PATH` descriptors gave ESTALE.

## Cause
The mount remembered that the old name had a timeout, and its own rename did not clear that. So it took the next look-up of the new name for the second of a rename, and answered with a twin or a stand-in.

## Fix
Rule 2 of [names without timeouts](../names.md). A rename's own request proves that the folder's lock has passed on, so no earlier look-up counts after it. A stand-in also serves all that needs no state.

That was not enough for a mount that cannot see its callers. It did not know which folder the kernel had moved, marked it as misplaced, and gave a twin after all. The test of that case failed at once.
Such a rename now counts as certain unless a second folder was shown under the name since the lock was last free.

## Tests
`TestAMountsOwnRenameOfAFolderDisturbsNothingInIt` and `TestAMountsOwnRenameOfAFileLeavesTheNewNameUsable`.

## Cost
That of [the design](../names.md#what-each-design-costs).
