# F19: a mount whose user could not enter the root gave wrong offsets and EBUSY

**Found by** a tester, a model.

**How it showed.** A service account mounted a root of mode 2770 with `--allow-other`. After another worker had shortened an open file, an append's offset was 20001 for 5001, and `pwrite` gave EBUSY.

**Cause.** A mount lowers the kernel's sizes through a hidden folder in its root, and the kernel checks the mount's own user on the way there.

**Fix.** Such a mount is refused, with the cure. To keep a descriptor of that folder from the start would stand in the way of `umount`.

**Cost.** One read at the start of such a mount.

**Test.** `mount.TestAUserWhoMayNotEnterTheRootCannotMountForOthers`.

**Left.** A root that is closed later, or is first reached after `--keep-trying`, leaves the mount as in [X70](X70-a-mount-that-cannot-reach-itself.md).
