# N7: a mount in its own PID namespace gave errors in plain use

Found by the review of the whole system, a model. **Partly fixed.**

## How it showed
Eight jobs on two mounts created, linked and unlinked a few names. Those on the mount that could not see them got ESTALE 26 times in 15 s. A job with a timer got EIO from a write in an outage of 25 s.

## Cause
All such callers have thread id 0. The mount bounced each change once with ESTALE, and could not tell whose had been. Any look-up within 200 ms of another could also get a stand-in.
And a call that had had any signal was given up after 20 s, in case that was SIGKILL.

## Fix
No change is bounced, since [names have no timeouts](../names.md). An unseen caller gets a stand-in only if the mount cannot get the old folder's lock within 10 ms, and a stand-in serves `link` and all else that needs no state.

One create still failed in one run. Two hard links counted as such only under a lease, which a name that keeps changing does not get, so an open could meet two stand-ins in a row.
They now also count if the inode's version is the same before and after both names are read.

The kernel sends one INTERRUPT whatever the signal, so the mount must either fail sound jobs or keep killed ones. It now waits.

## What is left
An open still failed with ESTALE in one of seven later runs of that load, on a machine that was running other tests too. A log showed about six opens a run that met a stand-in and were repeated.
So the failure is probably an open that met a second one on its repeat. Waiting longer for the lock would not close that, since the look-up may itself hold it. A stand-in that can be opened would, but it needs a second page cache for the file.
That was tried: with 1 s in place of 10 ms, 3 opens met a stand-in in 25 s where 13 had, and each held its folder up for that second.
Three more designs were thought through and not built:

| option | why not |
| --- | --- |
| Send the open back with ECHILD first, which `do_filp_open` also repeats | Only on the first pass, and the mount cannot count an unseen caller's passes. The program would get ECHILD. |
| Prove with a shared lock, which a plain look-up does not block, that no rename has the folder | An open with `O_CREAT` takes the lock as a rename does, and that is the call which failed. |
| Give no stand-in if both names once stood together | That takes the history of an inode's names, which nobody keeps. |

Repeat the open, or run the mount in its jobs' PID namespace.

## Test
`TestAHarmlessSignalFailsNoCallThatTheMountCannotSee`, and `TestCallersThatCannotBeSeenGetNoErrorsFromEachOther`, which may still fail and is marked so. Most tests of names and permissions now run on such a mount too.

## Cost
Such a mount gives no busy folder a timeout, so each step of a path is a request. A job that is killed there stays until the cluster answers its call: [N19](N19-unseen-job-outlives-sigkill.md).
