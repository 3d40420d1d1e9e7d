# G38: a start with a wrong calendar forgot a killed removal

**Found by** a model that [read every use of the calendar](../calendars.md).

**How it showed.** `shoal rm` was killed, and a job made a new tree of that name. The nodes restarted with their calendars a year ahead, and the repeat removed the new tree.

**Cause.** The outcome that guards the new tree was kept for 30 days by the calendar, and a new process believes the one that it starts with.

**Fix.** No calendar counts. Each owner adds the whole hours that it has held the outcome, by its steady clock, to the stored job. A node of 0.5.0 drops that sum, which only begins the count again.

**Tests.** `trees.TestAStartWithAWrongCalendarLetsNoRepeatTakeANewTree`, seen to fail without the fix, and `TestAKilledRemovalIsForgottenAfterAMonth`.

**Cost.** A shard with such an outcome logs one record an hour. Stops and parts of an hour do not count, so the first repeat can be refused later than 30 days too.
