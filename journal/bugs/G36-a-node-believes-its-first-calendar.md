# G36: a node believes the calendar that it starts with

**Open.** Found by a model that [read every use of the calendar](../calendars.md).

**How it shows.** The nodes restart with their calendars a day ahead. An hourly series takes a snapshot at once, and expires its oldest. Another worker's `chmod` publishes the open file of a worker that has been cut off for minutes. By reading, `finalize --after` comes early too, and so does any end that a command has worked out from a wrong calendar.

**Cause.** A new process cannot tell a wrong calendar from a long stop.

| Option | Why it is not the fix |
| --- | --- |
| Wait a whole period by the steady clock after a start | A cluster that is stopped each night would never take its daily snapshot. |
| Take the snapshot, and expire only later | The same cluster would never expire one. |
| Ask the bucket for the time | `bucket.Bucket` has no times, and a store's clock can be wrong as well, which would then hold snapshots back. It was not built, and is the most hopeful. |
| Age a silent maker's file by the steady clock alone | Each move of the shard begins the day again. `client.TestTheFileOfADeadMakerIsPublishedOnlyOnRequest` also demands that the file's own time counts. |
| Store the steady time that has passed, as [G38](G38-a-wrong-calendar-forgets-a-killed-removal.md) does | It leaves out the time of a stop. That suits a record that may stay too long, and no step that is promised for a time. |

**Tests.** `simulation.TestAStartWithAWrongCalendarExpiresNoSnapshot` and `fsclient.TestAStartWithAWrongCalendarPublishesNoFileOfASilentMaker` are marked.
