# Who checks permissions

## The problem
FUSE gives a request's user and group, but not its other groups or its capabilities. So the kernel checked everything, and the servers took its word. That is wrong in three ways:

- It checks an owner without asking for fresh attributes ([S1](bugs/S1-former-owner-can-chmod.md)).
- Its check and the change are two steps, and another mount can come between them ([S2](bugs/S2-sticky-folder-loses-a-file.md)).
- It asks before it checks a mode, but may discard the reply and use what it had ([S3](bugs/S3-old-mode-while-busy.md)).

## The owner checks changes
The mount reads the caller's groups and capabilities from `/proc`, and the inode's owner checks the change in the same record that makes it (`frontend/mount/users.go`, `proto/fsop/access.go`).

| what is sent | outcome |
| --- | --- |
| user and groups only | It refused 11 of 16 legal calls, such as those with one capability, and the kernel's own removal of `security.capability`. |
| one flag for any capability, except in a namespace of one id | `unshare -r` could not write in the user's own read-only folder. CAP_CHOWN also counted as CAP_FOWNER. |
| **each capability, with the ids that its user namespace maps** | Chosen. 127 calls agree with a local disk, also from a mount that sees no caller. |

For a caller that `/proc` does not show, the kernel's check of the mode stands. Its check of the owner does not. Such a caller counts as capable only if the kernel was never shown it as the owner,
since nothing else can then have let it pass. Devices and attributes outside `user.` take a capability whoever owns the inode, so there too the kernel's word stands.

## The kernel checks reads
| option | verdict |
| --- | --- |
| Check again at OPEN | A wrong refusal never reaches the mount, and nor does `access`. |
| Keep anything from touching the inode while a GETATTR is out | A write's reply does so when its caller wakes, which the mount cannot see. |
| Set the mode with a SETATTR of the mount's own | It needs the inode's lock, which the waiting caller may have. |
| **Hold the reply, and repeat a `statx` of the mount's own until the kernel shows the new mode** | Chosen (`frontend/mount/access.go`). |

That is needed once for each change of mode or owner, and once for each inode after a restart. A folder is reached by its file handle, which takes root, and otherwise by its path.

## Cost
Each change but a write reads one file in `/proc`, and a second or third for a caller with capabilities. That was not measured apart. A request carries up to 256 groups and 32 ranges of ids.
A `chown` of an open file waits for the mounts that have it open. The protocol's `User` has four new fields.
