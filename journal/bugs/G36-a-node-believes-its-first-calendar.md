# G36: a node believes the calendar that it starts with

**Open**, though the common case is fixed. Found by a model that [read every use of the calendar](../calendars.md).

**How it showed.** The nodes restarted with their calendars a day ahead. An hourly series took a snapshot at once, and expired its oldest. Another worker's `chmod` published the open file of a worker that had been cut off for minutes. `finalize --after` came at once.

**Cause.** A new process cannot tell a wrong calendar from a long stop, without another clock.

**What is fixed.** A node reads the configuration before it does anything else, and takes the `Date` of that reply as a witness, so it makes no further request. If the two differ by a minute, lasting steps wait for both, for a day. The time travels in the context (`bucket.WithDates`), which every wrapper of a bucket passes on already.

| Option | What came of it |
| --- | --- |
| Wait a whole period by the steady clock after a start | A cluster that is stopped each night would never take its daily snapshot. |
| Take the snapshot, and expire only later | The same cluster would never expire one. |
| Age a silent maker's file by the steady clock alone | Each move of the shard begins the day again. `client.TestTheFileOfADeadMakerIsPublishedOnlyOnRequest` also demands that the file's own time counts. |
| Store the steady time that has passed, as [G38](G38-a-wrong-calendar-forgets-a-killed-removal.md) does | It leaves out the time of a stop. That suits a record that may stay too long, and no step that is promised for a time. |
| Treat the store's time as the setting before a jump | It takes the place of the node's own, so a store that is ahead would let a later jump ahead through. Not built. |
| Run the snapshot schedule by the earlier time | A series whose last snapshot lies in the future is due, so a store that is behind would itself expire one early. Not built. |
| Keep the store's time as a third reading, and demand that a series is due by all | Chosen. A wrong store puts off a series' first snapshot by about a period at most, and the other steps by its error or a day, whichever is less. Each start begins that day again. |

**What is left.**

- The store's clock is wrong in the same way, as when both follow one time server, or its replies have no `Date`.
- A calendar stays wrong for a day, and is then believed.
- A snapshot is dated by its node's calendar. A start with a sound one finds that date wrong, and takes the next at once. So does a start at which both clocks are wrong in different ways.
- A command works out the end for `--after`, `--for` or `--expires` from the operator's calendar.

**Tests.** `simulation.TestAStartWithAWrongCalendarThatTheStoreSharesExpiresNoSnapshot` is marked.
The fix has `simulation.TestAStartWithAWrongCalendarExpiresNoSnapshot`, `fsclient.TestAStartWithAWrongCalendarPublishesNoFileOfASilentMaker` and `simcluster.TestAStartWithAWrongCalendarFinalizesNothingEarly`.
A wrong store has `simulation.TestAStoreWhoseClockIsBehindOnlyPutsOneSnapshotOff` and `clock.TestAWitnessThatDisagreesOnlyPutsStepsOffForADay`, and the header has `bucket.TestS3TellsTheDateOfAReplyThatHasOne`.
