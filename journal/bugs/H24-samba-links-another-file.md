# H24: a hard link through Samba names another file

**Found by** a tester, a model, who tried to break the fix of [H1](H1-samba-removes-another-file.md).

**How it showed.** A worker replaced a file that a client had open. The client linked its file, and the link held the worker's bytes.

**Cause.** Samba links by the path that it remembers. By reading, it used to refuse because its file had no links, which the fix of [H5](H5-samba-misses-a-republished-file.md) hides.

**Fix.** Samba may link only a file that it has open, and whose path none of its other open files has had (`checkMeantLink`).

**Cost.** Every hard link reads one link in `/proc`, and Samba's make two calls for each descriptor. Samba can no longer make a hard link to a symbolic link that it has followed. This was reasoned, and not measured.

**Test.** `packaging.TestSambaLinksOnlyTheFileThatItsClientMeans`.
