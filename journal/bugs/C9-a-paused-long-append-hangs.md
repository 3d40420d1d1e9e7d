# A Go program that was paused as a long append began hung for good

**Found by** a tester of the fixes of locks and of the Go client, a model.

**How it showed.** The program was paused for over 4 s while another client read the file. Its `Write` never returned, nor did its later appends to that file.

**Cause.** The fix of C7 kept a call's lease through a recall until the caller released it. A grant that came too late was never handed to the caller, who waited for it to be renewed or gone.

**Fix.** Only a lease that has been usable, and is not closed, outlasts a recall.

**Test.** `client.TestALongAppendGoesOnAfterItsLeaseCameTooLate`, seen to fail without the fix. Its first form passed without it too: the rival read before the grant had settled, and recalled nothing.

**Cost.** None.
