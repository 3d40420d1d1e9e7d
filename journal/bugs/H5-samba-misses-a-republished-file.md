# H5: through Samba, a texture that is being republished does not exist

**Found by** a tester, a model, on real processes.

**How it showed.** 57 of 2,600 opens found nothing, though the name was always there. Samba 4.22 missed 72 of 2,500, and 4.25 missed 76.

**Cause.** Samba opens the name and then calls `fstat`. A file that was replaced in between has no links, and `VALID_STAT` takes that for no file.

**Fix.** The mount shows Samba one link for such a file, with no timeout. A look-up that finds a file without links gives no timeout either, so that the `fstat` reaches the mount.

**Cost.** A client of Samba sees one link on a removed file, and each `fstat` of it by Samba is a request. Any other program's request for such a file reads one link in `/proc`.

**Test.** `packaging.TestARepublishedTextureAlwaysExistsThroughSamba`.
