# O202: a repeated import deleted what a missing volume had added

**Found by** a tester, a model. A reader of the journal, a model, had listed the overwriting as W111.

**How it showed.** A show moved to a new volume over its old place, and a list brought in a new shot. With the mount lost, the same command deleted the shot and exited with 0. The covered folder also replaced newer copies with its older files.

**Cause.** [G60](G60-a-covered-folder-stays-the-origin.md)'s fix took a copy's origin away only when another folder added a file. A new folder, an overwritten file and a change further down each left it in place.

**Fix.** One rule replaces those cases. Any run from another folder takes the origin away, if it has anything to do in or below the copy. Only the origin may take anything from a copy: an entry, a newer version, or an entry of another type. All else is kept and reported, until `--delete-folders` or the new `--replace-newer` confirms it.

**Options.** To take no list's word for a folder was simpler. But every last pass of a migration would then need `--delete-folders`, which turns all the guards off.

**What remains.** The model's first loss was a job that wrote a file of the same name into the covered folder while the mount was missing. That is a later version, which no import can tell from a right one. An origin is still a hash of 31 bits, so one pair of folders in two billion looks alike.

**Cost.** An import that is meant to set files back from another folder needs `--replace-newer`. A user cannot import from another folder through a copy that somebody else owns, even into a subfolder.

**Tests.** `transfer.TestNoHistoryOfMissingMountsLosesAFile` plays seeded histories of volumes that cover each other and go missing, with lists, shares, strays and changes of type. CI plays 100, and 5,000 passed once. Without either rule a history loses a file within 20 seeds. `TestAListDeletesNoFolderThatAnotherVolumeHasAdded` has the tester's case.
