# I35: a missing mount below the source emptied its copy

**Found by** a model that read the code.

**How it showed.** A volume below the source was unmounted between two imports. The second, with `--delete`, removed the copies of its files, gave their folder the bare folder's rights, and succeeded.

**Cause.** Only an empty top was refused.

**Fix.** The copy of a mount point gets a fingerprint, which a folder keeps when its entries change. An import fails for a folder that has it, is empty and is no mount, unless the copy is empty too. Refusing every emptied folder would break ordinary use. `/etc/fstab` lacks ZFS's mounts and those made by hand, and a folder's times are only a guess.

**Tests.** `transfer.TestAMissingMountBelowTheSourceIsNotTakenForAnEmptiedFolder`, seen to fail without the fix. So was `TestAMissingBindMountIsNoticedToo`: the first fix compared only devices, and a tester found that it missed a bind mount.

**Cost.** One more change for each mount, once, by reasoning.

**The second fix.** The first needed an earlier import at level 5, and a bare folder that was there and empty. Testers, also models, showed each gap.

- A marked folder that is no mount is now refused if it lacks any path of its copy, and so is the deletion of a marked copy. That covers strays, a folder that is gone, and with `--delete` the top.
- The mark has the number of the volume's root. So the same volume passes where another machine or a snapshot shows it as a plain folder.
- A mount that `/etc/fstab` lists counts as marked.
- A copy without any mark is doubted if its original has none of its names, and has an older change time. A removal moves that time, and nothing moves that of a covered folder. Every other folder gets a plain mark along with its attributes, so that a user's file in the copy of an empty folder raises no doubt.
- `--former-mount` names a folder at which no mount is missing. Removing the copy was the only way on before, and would have meant copying a whole volume again.

Letting any shared name or like file pass for the volume was rejected, since a job that runs without the mount makes the same folders again.

**Its tests** are in `unmounted_test.go`, and each importing seed of `TestSeeds` now loses a mount. They were seen to fail without the fix, and 540 seeds pass with it. A tester's 22 cases on real processes keep their copies, among them a volume that was first imported as the source itself.

**Its cost,** by reasoning, is one read of two small tables, and one listing of both trees below a folder that has stopped being a mount. A volume or a btrfs subvolume that is removed on purpose takes the flag once.

**A third tester, a model,** emptied the copy in five more ways. Four are fixed, each with a test in `unmounted_test.go` that failed without the fix.

- The bare folder had the number of the volume's root, or was itself bound into the source. Neither sign now passes for the volume if the folder has none of the copy's names.
- `/etc/fstab` named the mount through a symbolic link, which is now followed.
- A run with `--exclude` found nothing lacking, and wiped the mark. Such a run now keeps it.

A fourth tester, a model, showed three faults in that, which are mended too. Following `/etc/fstab`'s links hung on a dead mount elsewhere, so it now enters none but the source's own. Any `--exclude` kept a former mount's mark, where now only one that hides a name does.
And one import from a bound bare folder could still replace the mark. So another root is now compared in full, and a source that is bound from a new folder each night needs `--former-mount .` with `--delete`.

The fifth is a mount above the source, whose folder a job has made again. Marking every top would refuse each pass from a new snapshot whose inodes have other numbers, so it stayed until the last fix.

**The last fix.** Mounting and unmounting change nothing in a folder. So take a volume that no import has seen and no table lists, whose bare folder is gone or newer than the copy.
Both trees are then exactly as after `mv show ../elsewhere; mkdir show`. That was long taken to prove that no fix exists. It proves only that the import cannot decide, so it now asks.

| What an import keeps and reports without `--delete-folders` | What that covers |
| --- | --- |
| A whole folder that the source lacks | A mount point that has gone with its mount |
| A folder that would lose most of its entries | Files that were moved to a new volume, which then covered their folder |
| A folder that would lose any entry, unless its copy is marked as made from this very folder | Loose files that strays outnumber, a mount above the source, and a clone of the copy |

The first two alone were tried first, and missed the cases of the third row. That mark is a hash of the folder's inode number and birth time, since ext4 gives the number of a removed folder to the next.
A copy gets it when it is made, when its own share finds nothing lacking in it, or with the flag. So no run with a list, a pattern or another share can make a bare folder pass for the volume.
Its first test also showed that the plain mark had only ever reached folders whose entries did not change, since it was sent as true of one version of the contents.
A snapshot before each deletion was passed over, since the loss would stay silent until the snapshot expired.

**Its cost.** Most moves of a living tree now need the flag for their last pass. A copy of 0.5.0 takes two more changes for each folder, once. So does each pass from a file system that numbers its folders anew.
A few files that have left the very folder which was copied are still deleted from the copy. That is the option's purpose, and `rsync --delete` does so in every case above.

**Its tests** are the first four of `unmounted_test.go`. Each was seen to fail without the fix, and the fourth also shows that ordinary removals need no flag. The other tests and the seeds give the flag, so that they still try the earlier guards.

A tester then found [G30](G30-a-repeat-deletes-what-an-import-has-kept.md), [G31](G31-any-mount-passes-for-the-origin.md) and [G32](G32-an-import-refuses-plain-removals.md) in it, whose fixes have changed the mark and the second row.
