# I33: a transfer overwrote its own source

**Found by** a tester, a model.

**How it showed.** `/reef/in` had a subfolder `in`, and was copied up into `/reef` through a mount. 30 of its 400 files were replaced, and existed nowhere after a repeat. A target inside the source lost files in the same way, before the walk came to it and failed.

**Cause.** The trees were compared only where the walk listed a folder of the source, or deleted one of the target. Nothing asked before a folder of the target was written, and mounts below the local top were not considered.

**Fix.** Before it copies, a job looks for the target within the selected source, from its top and from each mount below that. The cluster's folders know their parents, so it lists only those on the way. If a project's credential hides the way, it lists all selected folders of a FUSE source. Each folder of the target is also compared with the source's top and mounts before it is entered or emptied. Refusing every nesting would have been shorter, but copying a folder's contents up, or into an excluded subfolder, is harmless and worked before.

**Tests.** `mount.TestATransferThroughAMountNeverDeletesItsOwnSource` has nine more nestings, and was seen to fail without the fix.

**What the first fix broke.** A second tester found two regressions. A restored tree has the inode numbers and change times of its original, so a copy back from it was refused. A job now asks the mount which cluster it shows. And an export opened every mount below its target, so it hung on one that did not answer. It now looks at one only when the walk comes there. The tests are `transfer.TestARestoredTreeIsNotTakenForTheTarget` and `TestAMountBelowTheTargetIsLeftAloneUnlessTheWalkComesThere`.

**Cost.** One read of the mount table and a few listings, by reasoning.

A later tester imported a folder onto itself through a gateway, which stripped its attributes. Two tops with one number and one change time now count as the same. `mount.TestAnImportOntoItselfThroughAGatewayIsRefused` shows that. An untouched top of a restored tree is then refused through a gateway too.

**Gateways that renumber.** Other inode numbers hid the nesting from all of that. A job now makes an empty file in the target's folder, and looks for its name in the source's. Change times would not do, since FUSE file systems need not pass them on, and a restored tree has the same. Setting a time as the probe would be defeated by a cache of attributes.
It probes only folders that look alike: they have the same time or have changed lately, and share half of their names. On NFS the change time must match, so a repeat from an old filer makes no probe. A dry run, or a probe that cannot be made, goes by the change time.
The new test also found a root with the number zero, which a job took for a dry run's pretence and left unchecked.

The tests are `mount.TestATransferThroughAGatewayThatRenumbersSparesItsSource` and `TestATransferFindsEachNestingThroughAGatewayAndNoOther`. A FUSE loopback stands for the gateway.
Another tester showed the same losses over SMB, which rounds times. That case now passes with Samba and Linux's client, and so did five nestings with and without `serverino`. No NFS client was tried.
Samba showed the modification time as the change time, which an exported copy has too. So an export counts that as no evidence, and a probe that cannot be made is tried in up to 63 subfolders. `TestAnExportThroughAGatewayWithoutChangeTimes` shows both.
An export to such a file system lists the selected folders once more, by reasoning. An import that is killed during a probe leaves an empty file, which `--delete` removes.

**Two leads of testers.** A refused job left the target folder that it had made, and now removes it. `import r/link /r --delete` deleted the link that named its source. An import now spares each name on the way to its source, a mount point too. `TestATransferThroughAMountNeverDeletesItsOwnSource` shows both.

**A regression.** A tester, a model, repeated an import from FUSE into an immutable folder, and it failed though nothing differed. A refused probe had counted as a change of the folder. `mount.TestARepeatedImportFromFUSEIntoAnImmutableFolderSucceeds` failed without the fix.
