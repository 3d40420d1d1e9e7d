# G37: a salvage without watermarks orders runs by the calendar

**Open.** Found by a model that [read every use of the calendar](../calendars.md).

**How it shows.** A run's calendar is an hour ahead, and a backup is then copied over the bucket, as releases up to 0.3.0 restored one. The configuration and the watermarks are lost. The salvage brings the undone run back.
With a calendar that was behind, and a history that lacks its last entry, the later run is passed over. In our one try of that, the salvage then found no checkpoint and refused.
Without later watermarks, nothing contradicts [a checkpoint's wrong time](G34-a-wrong-time-that-has-passed.md) either, so the report can vouch for too much.

**Cause.** A seal of a run that the history lacks is either undone, or later than the history. Two runs from one backup share their epochs and positions, so only their times tell which.

**Passed over.** To discount a seal from the future helps only until its time has passed, and would drop a true later run whose calendar was ahead. To refuse every such salvage would stop those that sound calendars decide rightly.

**Test.** `fsck.TestASalvageWithNoWatermarksBringsBackNoUndoneRunWhoseCalendarWasAhead` is marked.
