# G34: a salvage believed a checkpoint's wrong time once that had passed

**Found by** a model that [read every use of the calendar](../calendars.md).

**How it would show.** A checkpoint is stored while its owner's calendar is an hour ahead. The journals are lost a minute later, and the salvage runs two hours later. It says that it has kept everything for an hour that it has lost.

**Cause.** A wrong time was known only by being still to come.

**Fix.** A salvage passes over a time that is over a minute ahead of a watermark beyond what it keeps. One of the two is wrong, and to believe the earlier only vouches for less.

**Test.** `watermark.TestACheckpointsWrongTimeDoesNotVouchForLaterChangesOnceItHasPassed`, seen to fail without the fix.

**What is left.** The watermarks may be lost too, or lack the last seconds. That is part of [G37](G37-a-salvage-orders-runs-by-the-calendar.md).
