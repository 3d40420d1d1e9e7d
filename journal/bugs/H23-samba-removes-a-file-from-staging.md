# H23: Samba removes a file that was published from a staging folder

**Found by** a tester, a model, who tried to break the fix of [H1](H1-samba-removes-another-file.md).

**How it showed.** A workstation viewed `stage/x` and had a deletion of `pub/x` pending. A worker moved the first over the second. The close of the old file removed the new one.

**Cause.** The mount took the viewer's descriptor for the one that was meant, though its path was in another folder.

**Fix.** The mount leaves out the descriptors whose paths are not in the call's folder (`openAt`). It first followed each path from the top of the share, which left this bug, H25 and H26 in a share whose top is outside the mount. Samba makes the call through a descriptor of the folder, so the mount now compares the paths with that one's.

**Cost.** Samba's removals and renames make one `statx` in `/proc` for each of its descriptors. That is a count, and was not timed.

**Tests.** `packaging.TestSambaSparesAFilePublishedFromAFolderThatItsClientViews` and `TestSambaTellsFoldersApartInAShareAboveTheMount`.
