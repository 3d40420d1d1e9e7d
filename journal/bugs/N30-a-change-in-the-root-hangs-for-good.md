# N30: a change in the tree's top folder could hang for good

Found by a rerun of the load that had shown [N6](N6-link-says-no-such-file.md), which hung in one run of three. The fixes for that and for [S3](S3-old-mode-while-busy.md) made it.

## How it showed
An `unlink` in the top folder never returned, and outlived SIGKILL. Every later change there waited behind it. No fault is needed: another mount's `chmod` of the file is enough, on a mount that is new.

## Cause
The stacks of the mount showed it. The look-up of the file waited for a call of the mount's own, which gives the kernel the file's mode and links. The mount reaches its files through a hidden folder in the root.
The kernel keeps that name for ever, but has to look it up once, and again after it has reclaimed memory. That takes the root's lock, which the `unlink` held.

## Fix
The open by that name now has 1 s. Then the mount opens the file by its handle, which takes no lock (`openOwn` in `frontend/mount/own.go`). Without root it waits 6 s more, and the open then fails, as it does for a mount that has no way in.

| option | why not |
| --- | --- |
| Look the folder up at the start | The kernel can drop it at any time. |
| Keep it open | That would stand in the way of `umount`. |
| Always use the handle | It takes root. It also holds a program's own entry for the file, which delays the events of [a removal](N17-unlink-leaves-a-call-behind.md). |

## Test
`TestAChangeInTheRootDoesNotWaitForItsOwnLock`.

## Cost
Each such open goes through one more goroutine, which was not measured. The call that would have hung waits 1 s, or 7 s without root, for each open that it needs.
