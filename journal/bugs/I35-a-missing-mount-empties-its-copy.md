# I35: a missing mount below the source emptied its copy

**Found by** a model that read the code.

**How it showed.** A volume below the source was unmounted between two imports. The second, with `--delete`, removed the copies of its files, gave their folder the bare folder's rights, and succeeded.

**Cause.** Only an empty top was refused.

**Fix.** The copy of a mount point gets a fingerprint, which a folder keeps when its entries change. An import fails for a folder that has it, is empty and is no mount, unless the copy is empty too. Refusing every emptied folder would break ordinary use. `/etc/fstab` lacks ZFS's mounts and those made by hand, and a folder's times are only a guess.

**Tests.** `transfer.TestAMissingMountBelowTheSourceIsNotTakenForAnEmptiedFolder`, seen to fail without the fix. So was `TestAMissingBindMountIsNoticedToo`: the first fix compared only devices, and a tester found that it missed a bind mount.

**Cost.** One more change for each mount, once, by reasoning.

**Limits.** It needs an earlier import at level 5 that has seen the mount. As at the top, a bare folder with stray entries passes for the volume. `TestAMissingMountThatNoImportHasSeenKeepsItsCopy` and `TestAStrayFileDoesNotPassForAMissingMount` are marked for these.
