# H1: Samba removes or renames another file than its client's

**Found by** a tester, a model, on real processes.

**How it showed.** An artist deleted a texture that a viewer had open, and a worker published a new one. The viewer's close removed the new one. After a worker had moved a folder, a rename through an old handle moved the farm's frame.

**Cause.** Samba goes by the path that it remembers. `close_remove_share_mode` means to check that this is still the file, but calls `fstat` on its own descriptor. `rename_internals_fsp` does not check. Releases 4.17, 4.22 and 4.25 all showed it, and have no setting for it.

**Fix.** The mount looks among Samba's descriptors for those that were opened under that name, and the owner makes the change only if the name still stands for that file (`mount/samba.go`).
If the file has been removed already, its removal succeeds and does nothing. If Samba has the old and the new file open in one folder, the call gets EBUSY. Symbolic links and resource forks are exceptions, since Samba does not hold those open.

**One case is open.** The folder has moved, the gateway's kernel has followed, and the same workstation has also opened the new file at the old path. The descriptors then look like those of any two files of one name in two folders.
To refuse all such calls would break a plain copy and delete. Samba's `fstat` would tell, but the kernel answers that from its cache.
By its source, Samba also still removes the new file's macOS streams and resource fork, which go before the file.

**Cost.** Every removal and rename on any mount reads one link in `/proc`. Samba's read one more for each descriptor, and look the name up again. These are counts, and were not timed. A workstation that holds a replaced file open cannot remove or rename its successor.

**Test.** `packaging.TestSambaRemovesAndRenamesOnlyTheFileThatItsClientMeans` and `TestSambaStillRemovesAndRenamesEveryKindOfFile`. `TestSambaTellsApartTwoOpenFilesThatHaveHadOnePath` is marked.
