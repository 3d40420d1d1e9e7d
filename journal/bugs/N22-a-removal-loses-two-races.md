# N22: an `rmdir`, or a rename over a folder, that loses two races gives ESTALE

Found by a load of a new tester of the fixes for names, a model. It is the price of the fix for [N1](N1-live-folder-lists-empty.md). **Not fixed.**

## How it shows
Six jobs on two mounts made, removed and renamed a dozen folder names for 40 s. One rename in 25,847 calls failed with ESTALE, and changed nothing.

A harsher load, with exchanges at two levels, had 5 such failures in 11,000 renames. In the one that was traced, the repeat had been spent on a stand-in for a folder of the path.

## Cause
The kernel repeats a call once. That rename had been sent back to let a folder be moved. During its repeat another mount moved the folder that it was to replace, which the kernel would then have taken for dead.
A caller that the mount cannot see meets the same if it loses the second race twice.

## What was considered
| option | why not |
| --- | --- |
| Make the change anyway | The living folder would list as empty for the jobs in it, which is N1. |
| Give every repeat a stand-in for its target | That drops the real entry and the mounts below it, also when the call then fails because the folder is not empty. |
| Answer ENOTEMPTY if the folder that was there has names | It may have got them after it left. And it does nothing for an empty one. |
| Make the change, and give the living folder a twin from then on | The jobs that are in it already would still see it empty. |

## What was built, and taken out again
Each repeat of an `rmdir` got a stand-in for its folder if that was empty, so that nothing could be lost with the entry. But the mount cannot see where a repeat ends. After one that had failed with ENOTDIR, the thread's next `rmdir`, of a mount point, got a stand-in too.
It detached the tmpfs there and removed the folder, where it must fail with EBUSY. That loses data to spare an error which changes nothing.

## The way round
Repeat the call.

## Test
`TestARemovalThatLosesTwoRacesIsNeverStale`, which is expected to fail.
