# G60: a covered folder stayed a copy's origin, and deleted what its successor had added

**Found by** a tester of [G30](G30-a-repeat-deletes-what-an-import-has-kept.md)'s fix, a model.

**How it showed.** A tree was imported, and copied to a new volume that was mounted over it. Eight new frames were imported by a list. Once the mount was lost, a plain `--delete` removed all eight and succeeded.

**Cause.** Only a run from the origin could take the origin away, and only a whole run that found nothing lacking could replace it. Any other run added files under the old one.

**Fix.** A copy names an origin only while all the files that imports have put in it came from that folder, or an operator has vouched for it. So a run first clears any origin that it cannot tell to be its own folder, if it adds a file.
That holds for an origin that is tied to other patterns, and for a list with `--delete-folders`, which vouches only for its own deletions. New folders leave the origin alone: no plain run deletes one that has contents, and other shares make them while the folder's own share may be adopting it.

**Tests.** `transfer.TestFilesFromAnotherFolderEndACopysOrigin` and `TestAUserAddsNoFileToAnothersCopyOfAnotherFolder` were seen to fail without the fix. So were four of the five importing seeds of `TestSeeds`, which now end by covering the source with a twin.

**Cost.** After strays from a bare folder have been imported, their removal needs `--delete-folders` once. A user who does not own such a copy cannot clear its origin, and so imports nothing into it. That run failed before too, but had copied the files.

**What it does not cover.** A covered folder still overwrites files of the same name with its older ones, as any import does.
