# Keeping jobs off the bare folder

## The problem
A tester, a model, ran the package under systemd 252 in an emulated guest, with the manual's fstab line. Frames reached the worker's own disk, with no error, in three ways.

| when | cause |
| --- | --- |
| at shutdown | For a line with `nofail`, systemd leaves out `Before=remote-fs.target`, so it unmounted while a render service was finishing. Our source also differed from the line's, and systemd then forgot `_netdev`. |
| after a slow boot | The same missing order, and a mount that had missed the cluster for 30 s was never tried again. |
| when the service that ran `mount` stopped | The mount had stayed in that service's control group, and took its SIGTERM as an order to unmount. |

K9 and K10 had been of the same kind. Each fix had closed one way for the folder to become bare, and nothing made a bare folder harmless.

## What we chose
1. **The folder beneath is immutable.** Whatever else goes wrong, even root gets EPERM. That covers jobs with no order at all, a mistake in the line, and `umount` under running jobs.
   The flag is set through a private clone of the parent's mount, so it also works beneath a mount, and `shoal remount` sets it for a mount of 0.3.0.
2. **A generator orders the mount** between the network and `remote-fs.target`, whatever the line says of failing. So the line of 0.3.0 stays right.
3. **After its timeout the mount is made anyway,** and calls wait, as in any later outage. A refusal, such as a wrong credential, still fails.
4. **The keeper is [a service of its own](systemd-store.md).** It has no default dependencies, so a shutdown ends it only by unmounting.

The third holds only for folders in fstab and for the packaged service, since a mount by hand should fail on a mistyped address.

## How far the protection goes
At first a mount by hand had none, which was [a bug](bugs/Y4-frames-land-on-the-local-disk.md).

| the folder | what is done | why no more |
| --- | --- | --- |
| is in fstab, or has `--protect-folder` | It and all that is in it become immutable, but for files with several names. | The first version froze their names outside the folder too. |
| is empty, and root mounts | It becomes immutable. | |
| is empty, and below `/tmp` or another sticky folder | It loses its write permission. | Scripts and the system's cleaner must be able to remove it. |
| is empty, and a user mounts, or its disk lacks the flag | It loses its write permission. | The flag cannot be set. `fusermount3` wants that permission, so it is lent for the moment of the mount. |
| has files, and is mounted by hand | The mount is refused, unless it covers a dead one. | `shoal mount /home`, typed by mistake, must not freeze every home. A protected folder never gets files. |
| shows another local volume, which has files | The mount is refused. | They are [no leftovers](bugs/F38-fstab-freezes-another-volume.md). |
| is on a network file system | Nothing is done. | Other machines use it, and frames there are on no worker's disk. |

## Passed over
These were reasoned, and not built.

| option | why not |
| --- | --- |
| Drop `nofail` from the manual's line | Every worker that has the old line keeps the bug, and a job with no order is not helped. |
| Wait for the cluster without limit before mounting | `remote-fs.target` holds up logins, so an outage would lock users out of every worker that boots. |
| Retry in the background with nothing mounted, as NFS's `bg` does | Jobs start on an empty folder, and are told that their textures do not exist. |
| Put a dead mount there meanwhile | Each task fails at once, so the worker eats the farm's queue. |
| A read-only tmpfs beneath the mount | systemd and `mount -a` take the folder for mounted, and it is gone after a reboot. |
| Mode 000 on the folder | Root ignores it. |

## The source, and `remount`
K11 had put the cluster and the credential in the source, so that the helper could tell its own mount. The source is now the line's, and the mount gives that label as an extended
attribute in the `system` namespace. The kernel checks no permission there, so unlike an ioctl it needs no open, and no cluster.

## Automount
The first `ls` hung for 91 s. While an automount is under way, `autofs_d_manage` blocks every walk onto the folder from outside the automounter's process group, even one with `O_PATH`, and even after the mount.
The helper is inside that group, so it opens the folder, and the server mounts through `/proc/PID/fd`. It takes its device number from `mountinfo`, and no longer from `statx`.

## A wrong guess
The first build passed when the helper was run by hand, and failed from fstab: `mount` gives its helpers no `PATH`, so `systemd-run` was not found. The job in that run got EPERM, where it would have written to the local disk.

## Left
- Until a mount has been tried once, the folder is not protected. A missing write permission does not stop root.
- A job with no order that starts before the mount finds an empty folder.
- `df` waits on a cut-off worker, because it calls `stat` on the root. To answer that without a lease would give stale attributes to every other program.

**Tests.** `cli.TestScripts/fstab` plays a worker in namespaces of its own, with a script in place of `systemd-run`.
