# N204: one cold name hung every path through a warm folder

Found by a tester, a model. It was new in 0.6.0. **Fixed.**

## How it showed
The bucket was down, and one job's `stat` waited for a cold inode. Another worker then made a file in that folder. Every path through the folder hung on the first mount, some of them past SIGKILL, and so did `shoal remount`.

## Cause
The waiting look-up has a share of the folder's lock. The notification that expires an absent name needs the whole lock, and queued for it. Walks waited at the gate for the expiry, and later look-ups waited behind it in the kernel.

## Options
| Option | Why it lost |
| --- | --- |
| Send the waiting look-up back with ESTALE | The kernel repeats a call only once, and never a listing. |
| Judge a walker by the name that it will use | A path in the caller's memory shows no symbolic link, and the expiry would still block look-ups. |
| Send the walkers back, since a repeat uses no cached name | The same. The mount also cannot tell a repeat from the next call. |

## Fix
The mount counts the requests that may have a folder's lock, and sends the notification only while there is none. If one stays for 20 ms while walks are held at the gate, the mount walks to the names itself for the next 100 ms, and sends its own walks back.
The kernel's repeat drops the absent name, and needs only a share of the lock to ask about it. The mount answers EINTR, which leaves a name that exists as it is. A walk's check of the kept names also ends with the expiry, since one of those may be cold.

A slow change has the whole lock, so that walk waits too. But it has dropped the name by then, which its stack shows. So a caller at the gate has each name that has become false dropped in that way, and goes on.
Only names that the kernel lacks then wait for the change, as on any FUSE file system.

## Cost
Such a walk takes several requests, where the notification took none. That is only while a call in the folder is slow.
The first form kept walking once it had begun, and a busy machine could set that off. With 8,000 kept names and 24 jobs on four cores, one change in five then slowed every path to 12 ms for over 4 s. Now the longest call in ten such changes took 45 ms, against 50 ms in five with 0.6.0.

## What is left
A look-up that has the lock, but whose request has not been read yet, is not counted. The gate is shut before the first notification, so that takes a caller which has been starved since it passed the gate.

## Tests
`TestASlowLookUpHoldsUpNoOtherPathOnlyByTheRule`, `TestASlowChangeHoldsUpNoKnownPathOnlyByTheRule` and `TestAPlannedRestartDoesNotWaitForASlowLookUp`.
