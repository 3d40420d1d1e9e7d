# N26: a caller that wakes over a second late keeps old attributes

The manual admitted it for a mount that is cut off or frozen. A developer, a model, found by reading that a sound mount had it too. **Partly fixed.**

## How it showed
The reply to a job's look-up was held back, as if the job had no processor, while another mount changed the file's mode. The `chmod` returned after 1 s. The job's `fstat` then gave the old mode.

## Cause
The kernel starts a timeout when the caller wakes (`fuse_time_to_jiffies` in `fs/fuse/dir.c`). A revocation makes it discard such a reply, but only for an inode that it has, and this reply was the one to bring it.
The mount tried again until the timeout should have been over, and then went on as if it had succeeded.

## Fix
The revocation now waits on until each thread that was told of the inode has been seen to run, as it does for [a busy folder's name](../names.md).

## What is left
If the lease runs out first, the change goes ahead, and the attributes stay for up to 1 s from when the caller wakes. That takes a caller that stalls for over a second, and a mount that cannot drop them in time: it is frozen,
cut off or idle, it cannot see that caller, or the caller stalls for the whole lease. A suspended machine does the same, since the kernel's timeouts do not count that time. A path is right at once, since each look-up renews the attributes.

| option | why not |
| --- | --- |
| Drop all attributes when a lease runs out | It does nothing for a frozen mount, a suspend, or a reply that has yet to bring its inode. |
| Give a timeout only in a GETATTR | It doubles the requests of each `stat`, and mends only the last of those. |
| Give attributes no timeout | That is right, and the only thing that is. But each step of a path then costs a request, even in a busy folder, and without those timeouts [render night does not keep up](../names.md). |

## Tests
`TestACallerThatWakesLateKeepsNoOldAttributes`, and `TestACallerThatOutsleepsTheLeaseKeepsNoOldAttributes`, which is expected to fail.

## Cost
Such a caller holds a change up until it runs, for one lease at most.
