# F37: an idle mount of autofs hung as it expired

**Found by** a tester, a model.

**How it showed.** Another worker ran `chmod` on the top, or this one ran `shoal remount`. When the idle mount expired, `automount`, the mount and every later job on that path hung.

**Cause.** During an expiry `automount` calls `stat` on the folder, and the kernel holds every other process that walks there. To answer, the mount had to give the kernel the top's access, and walked to its own folder for that.
By the code, two other walks could have the folder mounted again for nobody: the one that clears dead mounts, and the one before an unmount.

**Fix.** Below autofs, root's mount walks with `RESOLVE_CACHED`, which fails where it would wait or start an automount. It then makes another mount of itself, as it does once it is detached.
Before an unmount it reads the table of mounts.

These were reasoned, and not built.

| option | why not |
| --- | --- |
| Always make another mount first | Each of the mount's own calls would take the superblock's lock, which a `sync` holds while it waits for the mount. |
| Keep a descriptor of the root | The mount would be busy, and never expire. |

**Cost.** One more read of the table of mounts at a start and at a stop. That is reasoned, not timed. A user's mount walks as before, since it has no other way in, and an automounter mounts as root.

**Test.** `fusedev.TestAMountThatMayExpireNeverWaitsOnTheWayToItsFolder`, seen to fail without the fix. It has a silent mount in place of autofs, which the tests' kernel lacks.
The tester's script passes with autofs in a guest with Linux 6.12, after a `chmod` and after a remount.

**Still open.** The wait of a user's mount is a known issue, which is only reasoned. `fusedev.TestAUsersMountNeverWaitsOnTheWayToItsFolder` shows that its kind of walk waits. The test runs as root and chooses that walk by hand, so a fix in `mayExpire` must change it too.
