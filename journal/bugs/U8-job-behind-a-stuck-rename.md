# U8: a job behind a stuck rename outlives SIGKILL

Found by the review of the whole system, a model. **Not fixed: the kernel does not allow it.**

## How it shows
During an outage one job's rename waits for the cluster. A second job's rename waits behind it, and stays after SIGKILL until the first has ended or is killed too.

## Cause
`lock_rename` in `fs/namei.c` takes the file system's one rename mutex with `mutex_lock`, and the folders' locks with `inode_lock_nested`. No signal ends either. The first rename holds them until the mount answers,
and the second has sent the mount nothing that it could fail. The same holds for a create or a removal behind another in one folder.

So the first call must return to let the second go, and a mount has three kinds of answer. Success is not known to be true. An error reaches the program. ESTALE makes `filename_renameat2` drop its locks and start again, once.
The errors that would restart a call any number of times, such as ERESTARTSYS, are 512 and above, and `fuse_dev_do_write` in `fs/fuse/dev.c` refuses a reply with one. A signal to the first job does not help either, since `request_wait_answer` waits out a request that the mount has read.

## What was considered
| option | why not |
| --- | --- |
| Fail the first rename | A sound job would get an error for an outage, which must only make it wait. |
| Answer the first with ESTALE, so that it lets go and starts again | The kernel repeats a call once, and the second time shows the error. A rename that was sent may also have been made, which only the cluster knows. Its repeat would then fail with ENOENT, or move a newer file. |
| Do that only for a rename that has sent nothing yet, and only once a killed job is seen behind it | It leaves the rest, and spends the repeat that a moved folder needs. ESTALE for a look-up also detaches the mounts below that name. |
| Answer the first before it is saved | That acknowledges a change which may be lost. |
| Hold renames back before they take the locks | A walk of cached folders sends no request, and the first rename may be under way when the outage begins. |

## What was built, and taken out again
The first rename was answered with ESTALE after 3 s. The killed job behind it went at once, and a rename that had not been sent succeeded on its repeat. But one that had been made, and whose answer was late, failed with ENOENT although its file had moved.
A cut leaves the mount unable to tell those two apart.

## The way round
Kill the first job too. A mount's log names the oldest call that waits, and its thread.

## Test
`TestAJobBehindAStuckRenameCanBeKilled`, which is expected to fail.

## In `shoal check killed-jobs`
In one run of CI in five, a killed job of that scenario was not gone after a minute. For a while the whole scenario was marked as a race, on a guess. Three runs at once on three cores then hung in 2 of 48 trials, and a watcher took the kernel's stacks.
The killed job had SIGKILL pending, and was in state D at `__start_renaming+0x50`, where Linux 7.3 takes the rename mutex. A thread of the scenario's own load was further on in the same function, with that mutex, in a look-up that waited for the mount.

So the scenario reads where a job that stays is asleep. If that is the rename lock, and a rename of the load waits for a mount, it reports that as a failure of its own kind, ends the cut, and requires that the job then goes and that its rerun's frame is right.
A second job renames within its own folder, so each trial still kills a rename and reruns it during the cut.

For a while the scenario only counted such a job, and passed. A review, by a model, found that weaker than the released check. Now `TestKilledJobsKeepThePromises` demands that nothing fails, and is marked as a race. `TestKilledJobsBreakNoOtherPromise` has no mark, and fails for anything else.
