# A journal folder that was set aside went on taking the writes

**Found by** the tester of the operator's tools, a model.

**How it showed.** After `shoal stop`, machines rebooted and their nodes waited for `shoal start`. The operator moved each journal folder aside and made an empty one, as a careful person deletes. Frames were acknowledged after the start. After the next power cut none of 24 could be read, since each journal lay half in each folder.

**Cause.** J15's guard asked whether a file still had any name, and not whether it had its own. The node wrote on to the files that it had open, and made new ones by path.

**Fix.** The guard compares each open file with the one at its path. That also notices a disk that is detached, for which a copy was the wrong cure: see J23. It checks before it makes or removes a file, too.

**Test.** `volume.TestAJournalThatIsDeletedWhileInUseIsPutBack`, whose third case fails without the fix.

**Cost.** A `stat` by path for each write, which was not measured.
