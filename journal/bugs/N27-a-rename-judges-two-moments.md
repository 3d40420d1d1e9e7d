# N27: a rename can be refused for the types that its names had at different moments

The manual admitted a milder form. A developer, a model, staged the rest. **Not fixed.**

## How it shows
A job renames a file to a free name. Between its two look-ups another mount exchanges the source for a folder, and then makes a folder at the target. The rename would have succeeded at every moment, and fails with EISDIR.

The milder form is no bug: if the source has gone, the call may give EEXIST or EISDIR for its target in place of ENOENT, and POSIX allows any error that applies.

## Cause
The kernel looks the names up one after the other, and compares their types itself (`may_delete` in `fs/namei.c`). It sends no rename.

## What was considered
| option | why not |
| --- | --- |
| Call the target absent, so that the cluster decides | The mount cannot tell a rename's second look-up from the first of the thread's next call, which would then fail with ENOENT. |
| Give a stand-in of the source's type | The same doubt would give a source of the wrong type. It also detaches the mounts below a target that stays. |

## What was built, and taken out again
A rename was sent back with ESTALE if, at its second look-up, its first name no longer stood. The test passed. But an error drops the kernel's entry and the mounts below it, so that was safe only for an inode that the kernel did not have.
With a target that it had, the rename still gave EISDIR. It also spends the one repeat, and so would turn some of these errors into those of [N22](N22-a-removal-loses-two-races.md).

## The way round
Repeat the call. It has changed nothing.

## Test
`TestARenameJudgesBothItsNamesAtOneMoment`, which is expected to fail.
