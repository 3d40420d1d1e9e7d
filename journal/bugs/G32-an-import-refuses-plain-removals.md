# G32: an import refused plain removals, in two ways

**Found by** a tester of [I35](I35-a-missing-mount-empties-its-copy.md)'s last fix, a model. Both came with that fix, and neither was released.

**How it showed.** One file was removed from a folder of an overlay, and `import --delete` refused. It also refused each removal from another tool's copy that had an excluded `.DS_Store`, even after `--delete-folders`.

**Causes.** An overlay makes a folder anew at its first change, which moves its birth time. And an excluded name kept a copy from getting an origin, so that no pattern could hide what a bare folder lacks.

**Fix.** A folder of an overlay is known by its number alone. `--delete-folders` gives a copy its origin whatever is excluded, since it is the operator's word that no mount is missing.

**Tests.** `transfer.TestARemovalFromAnOverlayNeedsNoConfirmation` and `TestOneConfirmationIsEnoughForACopyWithAnExcludedName`, each seen to fail without the fix.

**Cost.** A folder that is made again in an overlay's upper layer may get its old number, and pass for the origin. The other two guards still hold there.
