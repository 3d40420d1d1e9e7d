# O202: a repeated import deleted what a missing volume had added

**Found by** a tester, a model. A reader of the journal, a model, had listed the overwriting as W111.

**How it showed.** A show moved to a new volume over its old place, and a list brought in a new shot. With the mount lost, the same command deleted the shot and exited with 0. The covered folder also replaced newer copies with its older files.

**Cause.** [G60](G60-a-covered-folder-stays-the-origin.md)'s fix took a copy's origin away only when another folder added a file. A new folder, an overwritten file and a change further down each left it in place.

**Fix.** No folder with contents is deleted until `--delete-folders` confirms it, whatever a list says. Any run from another folder that has a file for a copy takes its origin away. Only the origin may take anything else from a copy: a file, a newer version, its privacy, or an entry of another type. The new `--replace-newer` confirms the last three.

**Our wrong guess.** The first fix kept a list's word for a folder, to spare a migration's last pass the confirmation, and took the origin away for any work in or below a copy. A second tester, a model, lost the same shot by importing it under its own path, which never enters the folder above. The model of histories had always imported from the top. Shares that only passed through a folder also undid each other's origins, a link could replace a file, and a closed folder was opened again.

**What remains.** The model's first loss was a job that wrote a file of the same name into the covered folder while the mount was missing. That is a later version, which no import can tell from a right one. An origin is still a hash of 31 bits, so one pair of folders in two billion looks alike.

**Cost.** A list that removes a folder needs `--delete-folders`. An import that is meant to set files back from another folder needs `--replace-newer`.

**Tests.** `transfer.TestNoHistoryOfMissingMountsLosesAFile` plays seeded histories of volumes that cover each other and go missing, with lists, shares, strays and changes of type. CI plays 100, and 5,000 passed once. Without either rule a history loses a file within 20 seeds. `TestAListDeletesNoFolderThatAnotherVolumeHasAdded` and `TestACoveredFolderBringsNoOldLinkBack` have the testers' cases.
