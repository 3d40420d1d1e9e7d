# H1: Samba removes or renames another file than its client's

**Found by** a tester, a model, on real processes.

**How it showed.** An artist deleted a texture that a viewer had open, and a worker published a new one. The viewer's close removed the new one. After a worker had moved a folder, a rename through an old handle moved the farm's frame.

**Cause.** Samba goes by the path that it remembers. `close_remove_share_mode` means to check that this is still the file, but calls `fstat` on its own descriptor. `rename_internals_fsp` does not check. Releases 4.17, 4.22 and 4.25 all showed it, and have no setting for it.

**Fix.** The mount looks among Samba's descriptors for those that were opened under that name, and the owner makes the change only if the name still stands for that file (`mount/samba.go`).
If the file has been removed already, its removal succeeds and does nothing. If Samba has the old and the new file open in one folder, the call gets EBUSY.

That left two cases.

- The folder has moved, the gateway's kernel has followed, and the workstation has also opened the new file at the old path. The descriptors then look like those of any two files of one name. So the mount now notes the path by which Samba looks each file up, as for [H22](H22-samba-removes-a-links-target.md).
- Samba removes a file's streams and its resource fork before the file, and the new file lost those. They now get the file's own verdict. Samba takes a refused removal of a stream for done, so a stream can stay while the workstation has the old file open, or has the file open twice through a link.

**Cost.** Every removal and rename on any mount reads one link in `/proc`. Samba's read one more for each descriptor, and look the name up again. These are counts, and were not timed. A workstation that holds a replaced file open cannot remove or rename its successor.

**Test.** `packaging.TestSambaRemovesAndRenamesOnlyTheFileThatItsClientMeans` and `TestSambaStillRemovesAndRenamesEveryKindOfFile`. The two later cases have `TestSambaTellsApartTwoOpenFilesThatHaveHadOnePath` and `TestSambaSparesTheStreamsOfAFileThatItsClientDoesNotMean`.
