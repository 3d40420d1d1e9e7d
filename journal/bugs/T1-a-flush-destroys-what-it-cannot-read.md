# T1: a flush destroyed what it could not read for a moment

Found by the tester of the tier, and the tester of earlier leads, all models.

## How it showed

Ten cold files each got one more line. For 0.1 s the store answered GETs with 404. `shoal flush` said "Flushed.", the files gave EIO for good, and Shoal deleted the sound pack.
Two seconds of read errors on two journal disks did the same to ten frames.

## Cause

So that one bad chunk could not pin the log, a flush stored a chunk that it could not read with spoilt checksums, and released the source. Three GETs with no pause between them decided that.
The volume called a failed read damage, as it does a wrong checksum. A stopped volume answered that it lacked the record, which a review had suspected.

## Fix

A flush that cannot read a base or a layer stores what is newer as a layer, and keeps the reference (`Recipe.Around`). The log is trimmed all the same, and the file is whole again when the object is back.
That holds for chunks of any size. A salvage made the same mistake when it packed what was dirty, and now does the same. Layers over the unreadable source are merged with each other. If none can be read they pile up, and at 1,024 the flush fails.

The first version of this still waited for ever for an object whose GETs all gave 500, and so filled the journals, as a tester of it showed. A flush now waits 5 s for a source in a pack, and then passes over that pack for a minute.
Compactions and merges give up on an object after five failures, if the store says promptly that a key beside it does not exist. So an outage of the whole store is still waited out.

A volume now tells `ErrUnreadable` from `ErrDamaged`, and a replica that cannot read says "busy", so the flush waits. A salvage, which asks the same replicas, waits too.

A longer series of tries was passed over: no number of 404s proves anything. The first plan was to delete the reading of single blocks from the flush. But caches check a base whole, so a file with one bad block
could then never be cured by overwriting that block. It stays, and its result is used only if it is complete. [This page](../what-counts-as-proof.md) goes through the other deletions.

## Tests

`TestFlushesKeepWhatTheyCannotReadUntilItIsBack`, `TestAnObjectWhoseReadsAllFailHoldsUpNoFlush`, `TestASpellOfFalseNotFoundsLosesNothing`, `TestASalvageKeepsItsReferenceToAPackThatIsAway`, `TestAFlushWaitsOutJournalDisksThatFailTheirReads` and `TestAPackThatWasAwayIsStillCompacted`.

## Cost

A pack with an unreadable source is assembled twice. A damaged chunk may have more than 32 layers, and a slow bucket gives layers to chunks that would have been written whole. A record whose every copy is on a bad sector now holds its shard's flush, and its readers, until
the disks are declared lost. `status` says so. None of this was timed.
