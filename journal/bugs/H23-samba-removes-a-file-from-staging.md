# H23: Samba removes a file that was published from a staging folder

**Found by** a tester, a model, who tried to break the fix of [H1](H1-samba-removes-another-file.md).

**How it showed.** A workstation viewed `stage/x` and had a deletion of `pub/x` pending. A worker moved the first over the second. The close of the old file removed the new one.

**Cause.** The mount took the viewer's descriptor for the one that was meant, though its path was in another folder.

**Fix.** The mount follows each descriptor's folder from the top of the share, and leaves out those that are not the call's (`openIn`). If the share's top is outside the mount, all still count, and this bug, H25 and H26 remain.

**Cost.** Samba's removals and renames make two more calls in `/proc`, and one look-up for each step of those folders. These are counts, and were not timed.

**Test.** `packaging.TestSambaSparesAFilePublishedFromAFolderThatItsClientViews`.
