# The changelog's way back failed for a crashed tree

**Found by** the tester who followed up earlier leads, a model.

**How it showed.** The steps said to copy the bucket. For a tree that had crashed, the new release then changed the journals, and the copy alone was an older state.

**Cause.** The steps left the journal folders out.

**Fix.** They now say to copy every journal folder with the bucket, and to put both back together.

**Test.** None for the steps, which were followed once by hand with both releases.

**Cost.** None.

**What this missed.** For a stopped tree the steps asked for the bucket alone. The tester of the operator's tools, a model, put that back and started 0.2.0 on the folders that 0.3.0 had left. In 4 of 8 tries it replayed the undone run into the copy, and fsck passed. That release cannot be changed, so a volume's version now becomes 2 when it is opened, which 0.2.0 refuses, and the steps say to empty the folders (`volume.TestAVolumeOfVersion1IsNoLongerOneOnceItHasBeenOpened`). A crashed tree's folders must therefore be copied before 0.3.0 is started on them at all.
