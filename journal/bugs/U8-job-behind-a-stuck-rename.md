# U8: a job behind a stuck rename outlives SIGKILL

Found by the review of the whole system, a model. **Not fixed: the kernel does not allow it.**

## How it shows
During an outage one job's rename waits for the cluster. A second job's rename waits behind it, and stays after SIGKILL until the first has ended or is killed too.

## Cause
`lock_rename` in `fs/namei.c` takes the file system's one rename mutex with `mutex_lock`, and the folders' locks with `inode_lock_nested`. No signal ends either. The first rename holds them until the mount answers,
and the second has sent the mount nothing that it could fail.

## What was considered
| option | why not |
| --- | --- |
| Fail the first rename | A sound job would get an error for an outage, which must only make it wait. |
| Answer the first with ESTALE, so that it lets go and starts again | The kernel repeats a call once, and the second time shows the error. The first try must also be withdrawn, which takes the cluster or 6 s. |
| Answer the first before it is saved | That acknowledges a change which may be lost. |
| Hold renames back before they take the locks | A walk of cached folders sends no request, and the first rename may be under way when the outage begins. |

## The way round
Kill the first job too. A mount's log names the oldest call that waits, and its thread.

## Test
`TestAJobBehindAStuckRenameCanBeKilled`, which is expected to fail.

**In `shoal check killed-jobs`.** In one run of CI in five, a killed job of that scenario was not gone after a minute. Its load renames between folders on the mount that is cut off, and so does one of its jobs, so this bug is the likely cause. That is not proven: the evidence was lost, and some twenty more trials did not show it again. The scenario is unchanged, and `check.TestKilledJobsKeepThePromises` is marked as a race, so CI runs it but no longer fails for it. `mount.TestKilledJobsEndAndTheirWritesNeverLand` is not marked. What is left to do is to have the scenario record a stuck job's kernel stack, and to excuse only `lock_rename`.
