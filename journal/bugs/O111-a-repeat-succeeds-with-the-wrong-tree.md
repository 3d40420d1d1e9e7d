# O111: a repeated import or export could succeed and leave the wrong tree

**Found by** a tester of imports, a model, who changed small trees at random and compared the copies.

| How it showed | Fix | Test, seen to fail without the fix |
| --- | --- | --- |
| A file got new bytes under its old size and time, and also a new mode or owner. Only the attributes were copied. That moved the copy's change time, so no later repeat noticed. | The bytes are compared whenever the original's change time is the later. So a `chmod -R` now costs one reading of both sides. | `transfer.TestANewModeDoesNotHideNewBytes` |
| Of two files with the same size and time, one became a hard link to the other. Both names got the wrong one's bytes, since another share had just moved its change time. | The bytes are compared before names are joined. | `transfer.TestNamesThatAreJoinedGetTheRightOneOfTwoSimilarFiles` |
| `--delete` emptied the copy from a blank volume, since that had `lost+found` or an excluded `.snapshot`. | Those names do not count. | `transfer.TestASourceWithNothingToCopyDeletesNothing` |
| With `--delete`, a list whose paths started at the wrong folder copied nothing, without a word. | The summary counts the paths that neither tree has. They are no failure, since a repeat finds the same of all that it has deleted. | `transfer.TestListedPathsThatNeitherTreeHasAreCounted` |
| A share failed, and asked for the `--delete` that it had, where a hard link replaced a folder of another share. | The search for other names forbids deletion only if a listing has failed. | `transfer.TestAHardLinkReplacesAFolderOfAnotherShare` |
| An import to `/mnt/shoal/reef` made `/mnt/shoal/mnt/shoal/reef`. | A path through a mount is refused, with the right spelling. | None. It was tried on a local cluster. |
| `--delete` removed the source itself, if that lay inside the target and was named through a symbolic link. | The check for that goes by the folder's real name. | `mount.TestATransferThroughAMountNeverDeletesItsOwnSource`, written after the fix |
| A credential that expired during an import gave 21,000 lines of "permission denied". | The command stops then, and says why. | None. It was tried on a local cluster. |
| `--delete` also removed a source that was the root of a project's mount, or of a project's credential. A root lacks its folder's name. | Folders with one inode number are also the same if they have one change time. The number alone would mistake another cluster's mount. | `mount.TestATransferThroughAMountNeverDeletesItsOwnSource` |
| A list that started at the wrong folder still ended with success. | The command fails if neither tree has the first name of any path. So does the repeat of a list that only deletes names at the top, which looks the same. | `transfer.TestAListThatStartsAtAnotherFolderIsRefused` |

**What remained.** Moving a folder changes no time of the files in it. So if it takes the place of another whose files have the same names, sizes and times, only `--verify` found the difference.
The same went for new bytes under an old size and time, if something has since moved the copy's change time. The fix of [O113](O113-a-touched-copy-hides-new-bytes.md) closes both, and replaces the first two fixes above.
