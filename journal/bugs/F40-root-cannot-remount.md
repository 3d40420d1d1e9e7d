# F40: root's `shoal remount` was refused on a squashing mount, and on a user's

**Found by** a tester, a model.

**How it showed.** The command gave EACCES if the credential squashed root and the top had mode 2771, and on a user's own mount. Those stayed on the old program.

**Cause.** The request is an ioctl, for which the folder must be open for reading.

**Fix.** Root opens the folder on a thread that has the ids of its owner and group, or of the user who has mounted it. A request that needs no open was passed over, since mounts of earlier releases would not know it, and they are the ones to upgrade.

That left a top of user and group 0 that others may not read. A squashing mount now lets root open such a folder with `O_APPEND`, which means nothing for a folder, and refuses to list anything through that descriptor.

**Cost.** None.

**Test.** `cli.TestScripts/projects` has the squashing mount, and was seen to fail without the fix. The user's mount was tried only by hand, in a guest with Linux 6.12.

`cli.TestRootRestartsASquashingMountWhoseTopOnlyRootMayRead` was the marked test. `mount.TestTheOpenForARestartListsNothingToASquashedRoot` guards the descriptor.

It stayed open for such a top on a mount of 0.4.0, which refuses every open of it. That is **closed** in 0.6.0, which serves no such mount. Its marked test went with that release.
