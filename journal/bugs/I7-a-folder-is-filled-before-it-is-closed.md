# I7: an import filled an existing folder before it closed it

**Found by** a tester, a model.

**How it showed.** A project was made before its import, as the manual advises. Anybody could read the show until the import ended.

**Cause.** A folder got its rights last, and only a new one began closed.

**Fix.** On entering a folder, the job takes away what its original does not grant. It adds rights only at the end. If it cannot shut readers out, it copies nothing there.

**Tests.** `transfer.TestAFolderIsClosedBeforeItIsFilledAndOpenedAfter`, `TestAFolderThatCannotBeClosedIsNotFilled` and `fsop.TestRightsAreComparedAndNarrowedForEveryUser`.

**Cost.** Such a folder takes one more change. If its new rights both let in and shut out, it may be closed to all until it is finished. An old folder on another shard takes one more round trip.
