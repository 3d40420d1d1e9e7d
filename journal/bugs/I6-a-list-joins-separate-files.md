# I6: `--list` joined separate files

**Found by** a tester, a model.

**How it showed.** A shot that began as hard links to another got files of its own, and a third was linked to those. After the import all three were one inode, and the unlisted one had the others' owner and mode.

**Cause.** An old copy with names that the job had not seen went to the first original that claimed it.

**Fix.** An old copy stays only if all its names are names of this original.

**Tests.** `transfer.TestAListDoesNotJoinSeparateFiles`.

**Cost.** A file is copied again if one of its several names has been removed or renamed.
