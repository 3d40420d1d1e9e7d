# The changelog's way back failed for a crashed tree

**Found by** the tester who followed up earlier leads, a model.

**How it showed.** The steps said to copy the bucket. For a tree that had crashed, the new release then changed the journals, and the copy alone was an older state.

**Cause.** The steps left the journal folders out.

**Fix.** They now say to copy every journal folder with the bucket, and to put both back together.

**Test.** None: only the changelog has changed.

**Cost.** None.
