# I33: a transfer overwrote its own source

**Found by** a tester, a model.

**How it showed.** `/reef/in` had a subfolder `in`, and was copied up into `/reef` through a mount. 30 of its 400 files were replaced, and existed nowhere after a repeat. A target inside the source lost files in the same way, before the walk came to it and failed.

**Cause.** The trees were compared only where the walk listed a folder of the source, or deleted one of the target. Nothing asked before a folder of the target was written, and mounts below the local top were not considered.

**Fix.** Before it copies, a job looks for the target within the selected source, from its top and from each mount below that. The cluster's folders know their parents, so it lists only those on the way. If a project's credential hides the way, it lists all selected folders of a FUSE source. Each folder of the target is also compared with the source's top and mounts before it is entered or emptied. Refusing every nesting would have been shorter, but copying a folder's contents up, or into an excluded subfolder, is harmless and worked before.

**Tests.** `mount.TestATransferThroughAMountNeverDeletesItsOwnSource` has nine more nestings, and was seen to fail without the fix.

**What the first fix broke.** A second tester found two regressions. A restored tree has the inode numbers and change times of its original, so a copy back from it was refused. A job now asks the mount which cluster it shows. And an export opened every mount below its target, so it hung on one that did not answer. It now looks at one only when the walk comes there. The tests are `transfer.TestARestoredTreeIsNotTakenForTheTarget` and `TestAMountBelowTheTargetIsLeftAloneUnlessTheWalkComesThere`.

**Cost.** One read of the mount table and a few listings, by reasoning.

**Limits.** A refused job has already made its empty target folder. A gateway that shows other inode numbers than the tree's hides the nesting. `mount.TestATransferThroughAGatewayThatRenumbersSparesItsSource` is marked for that. A FUSE loopback stands for the gateway, and the test passes if that keeps the numbers.

A later tester imported a folder onto itself through a gateway, which stripped its attributes. Two tops with one number and one change time now count as the same. `mount.TestAnImportOntoItselfThroughAGatewayIsRefused` shows that. An untouched top of a restored tree is then refused through a gateway too.
