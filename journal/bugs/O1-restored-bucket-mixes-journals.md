# Nodes on a restored bucket took records from the run that was undone

**Found by** the review of the code, a model.

**How it showed.** A backup was put back and the nodes started with the journal folders that they had. New frames read back with the undone run's bytes. Nodes that were started on a backup by mistake dropped their journals, which had the only copies of acknowledged writes.

**Cause.** A stream on a volume is named by shard and epoch, and a restored bucket counts the same epochs again. Nothing on the volume said which run it had served.

**Fix.** A run from a start to a stop is a life, named by its cache id. A volume notes the life in which it last served, in a reserved stream. A node refuses a volume whose life has not led to the present one, or that has an epoch after that life's end. It never clears it. The first join of a tree at rest always begins a life, so a copy that is taken after `format` or `start` diverges too. A node that waits to join starts afresh if the bucket goes back under it, and one that has joined exits on a configuration of another lineage. A command that runs for long, as the autoscaler does, forgets what it knew.

**Test.** `admin.TestARestoredBackupTakesNoRecordFromTheRunThatItUndoes`, `TestNodesThatAreStartedOnABackupByMistakeKeepTheirJournals`, `TestAWaitingNodeJoinsNoBackupThatIsPutBackUnderIt`.

**Cost.** Format 3. A restore needs the journal folders emptied by hand. A volume that has last served in format 2 names no life, and is told only by its epochs.

**Passed over.** Skipping epochs at each start. A node on a backup would then take its own streams for old ones, and drop them. Epochs are now skipped only [where the bucket shows an undone run](O27-salvage-with-no-lineage.md), which a backup's own bucket does not.
