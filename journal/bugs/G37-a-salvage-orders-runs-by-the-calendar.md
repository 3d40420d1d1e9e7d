# G37: a salvage without watermarks ordered runs by the calendar

**Narrowed.** Found by a model that [read every use of the calendar](../calendars.md).

**How it showed.** A run's calendar is an hour ahead, and a backup is then copied over the bucket, as releases up to 0.3.0 restored one. The configuration and the watermarks are lost. The salvage brought the undone run back.
With a calendar that was behind, and a history that lacks its last entry, the later run was passed over.

**Cause.** A seal that the history's last entry disowns is either undone, or later than the history. Only its time was asked which. We had believed that nothing else could tell.

**Fix.** No time decides alone any more (`salvage/runs.go`).

| The seal's run | What the salvage does |
| --- | --- |
| has an entry of its own in the history | It passes the seal over. That entry is earlier than the last, which does not descend from it. This is every ordinary case, and needs no calendar. |
| has none, and its epoch and its time agree on whether it is later than the last entry | It goes by them. A later run now joins the lineage, where the whole lineage used to be dropped. |
| has none, and they disagree | It refuses, until the operator passes `--unlisted-runs keep` or `drop`. |
| is of a release up to 0.2.0, which names no life and skips no epochs | It refuses likewise. |

**Passed over.** To refuse whenever an entry is missing would also stop the repeat of a salvage, whose own seals have no entry. So a wrong calendar still decided wrongly if the undone run's entry was deleted before the backup was copied in, since the restored run then skipped no epochs.

**Cost.** One more flag after [a way back to 0.2.0](O42-the-way-back-without-watermarks.md), if the configuration and the watermarks are both lost. That bug's test now demands the refusal, and then the same tree as before.

**Tests.** `fsck.TestASalvageWithNoWatermarksBringsBackNoUndoneRunWhoseCalendarWasAhead`, which was marked, and `TestASalvageRefusesToGuessWhetherARunWasUndone`.

**The second fix.** Without later watermarks, nothing contradicted [a checkpoint's wrong time](G34-a-wrong-time-that-has-passed.md), so the report could vouch for too much. Listings now carry the store's own time for each object, and so do the stand-in's.

- A seal or a watermark whose time is over a minute after its object was stored vouches for nothing. The store's time cannot stand in for it, since changes were acknowledged while the object was on its way.
- Such a seal of an unlisted run is taken for later only if the store's time says so too. Otherwise the salvage asks for `--unlisted-runs`.

That costs one more listing for each reading of the watermarks. A store whose clock is over a minute behind makes a salvage without watermarks give no time. For the watermarks, the store's present error is allowed for.
`fsck.TestASalvageWithNoWatermarksDoesNotBelieveACheckpointsWrongTime`, which was marked, `TestASalvageDoesNotBelieveTheWrongTimesOfItsLastWatermarks` and `TestASalvageDoesNotTakeAnUnlistedRunForTheLastByItsWrongCalendar` fail without the store's times. `TestAStoresWrongClockCostsASalvageNoWatermark` is for the allowance.

**Still open.** There is no second witness if the store's clock was as wrong, or if the object has been copied since. `TestASalvageOfACopiedBucketDoesNotBelieveACheckpointsWrongTime` is marked.

A tester, a model, found a cost of checking seals against the store's clock. If that is minutes behind and the watermarks are lost, a salvage gives no time, where it gave the right one before. That errs on the safe side, and is not mended. Correcting seals by the store's `Date` header, as the watermarks' time is, would be the thing to try.
