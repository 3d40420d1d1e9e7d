# F38: a mount from fstab made another volume immutable

**Found by** a tester, a model. No release had it.

**How it showed.** The folder still showed the old tree through a bind mount, as at a cut-over. `mount` made every file of that tree immutable, at its own path too, even if it then failed on a wrong option.

**Cause.** [The protection of the bare folder](../bare-folder.md) had been extended both to a volume on the folder and to the files that jobs have left. Together, those took a volume's files for leftovers.

**Fix.** If a local volume on the folder has files, the mount is refused before anything is changed. `protect-folder=false` mounts over it. An empty volume, as a container is given for its mount point, is still protected.

**Cost.** 0.4.0 mounted over such a volume, though its manual said that `mount` fails.

**Test.** `cli.TestScripts/fstab`, seen to fail without the fix.

**That fix also refused a new volume,** as a tester, a model, noticed, since `mkfs` leaves `lost+found` there. That name no longer counts on a volume. The same script tests it, and was seen to fail without that.
