# N26: a caller that wakes over a second late keeps old attributes

The manual admitted it for a mount that is cut off or frozen. A developer, a model, found by reading that a sound mount had it too. **Partly fixed.**

## How it showed
The reply to a job's look-up was held back, as if the job had no processor, while another mount changed the file's mode. The `chmod` returned after 1 s. The job's `fstat` then gave the old mode.

## Cause
The kernel starts a timeout when the caller wakes (`fuse_time_to_jiffies` in `fs/fuse/dir.c`). A revocation makes it discard such a reply, but only for an inode that it has, and this reply was the one to bring it.
The mount tried again until the timeout should have been over, and then went on as if it had succeeded.

## Fix
The revocation now waits on until each thread that was told of the inode has been seen to run, as it does for [a busy folder's name](../names.md).

That did nothing once the lease had run out, or for a caller that the mount cannot see. So the mount no longer leaves the end of a timeout to the kernel. It drops the attributes itself when that is due, 0.4 s or more before the lease ends (`frontend/mount/expiry.go`).
The kernel then discards a reply that is still on its way. And the reply that brings it an inode has no timeout, so that a drop always has something to act on.

A mount that is frozen drops nothing. So files and open folders now get no timeout at all, unless they are immutable.

A mount of root's now gives no program a timeout at all. [A real-time thread of its own](../kept-names.md#the-voucher) takes that of a folder.

## What is left
On a mount that cannot vouch, or has `--ask-names`, folders that are not open keep their timeouts, and a job can hold one by `O_PATH` or as its working folder. If that job and its mount both stall for over a second, the attributes stay for up to 1 s from when it wakes, or until the mount runs again. After a suspend, which the kernel's timeouts do not count, they stay until the mount's next round, within 0.2 s.
A path is right at once, since each look-up renews the attributes.

No fix is possible while programs get timeouts: `fuse_update_get_attr` answers `fstat` from the inode whenever its time has not come, and runs no code of the mount's. Without them each step of a path costs a request, and [render night does not keep up](../names.md). That figure is of timeouts on names. Render night was not run without those on attributes, for want of a large enough machine.

## Tests
`TestACallerThatWakesLateKeepsNoOldAttributes` and `TestACallerThatOutsleepsTheLeaseKeepsNoOldAttributes`, and `TestACallerThatIsFrozenWithItsMountKeepsNoOldAttributes` with its twin for an open folder. `TestACallerThatIsFrozenWithItsMountKeepsNoOldAttributesOfAFolderThatIsOnlyHeld` passes by the voucher. Its twin for a user's mount, `TestACallerThatIsFrozenWithAUsersMountKeepsNoOldAttributesOfAFolderThatIsOnlyHeld`, is expected to fail.

## Cost
Each `stat`, `fstat` or `open` of a file takes one more request, and so does each step of a path through an open folder. The mount answers those from its own cache. Each timeout ends with a notification. Render night takes [roughly a tenth more processor time](../cost-of-the-fixes.md) for it.

## A failure that was seen once
With this change, and twenty tests at once in one process, `TestUnbackedPagesGoBeforeTheirLeaseOnlyByTheRule` once got EBUSY from its `umount`. Four later runs passed. A child that another test had forked may have held the descriptor, but that is not proven.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The kernel answers without asking, and NFS was stale too.
