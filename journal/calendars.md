# A wrong calendar

The guarantees let the calendar jump. Yet three seconds of a wrong one [ended a snapshot series](bugs/G2-a-moment-of-a-wrong-calendar.md), so we read every use of it.
Leases and timers use steady clocks, and were sound. The faults were all where a calendar's time is stored, or is compared with one that was. There are two rules now.

1. A stored time that is over a minute ahead says nothing (`clock.IsAhead`). It holds no work back, and outranks no later time.
2. A step that cannot be undone does not follow a jump at once. `clock.Calendar` remembers for a day what the time would have been, and gives the answer that puts the step off. For a day after a start it also heeds [the store's clock](bugs/G36-a-node-believes-its-first-calendar.md), if that disagreed.

## The snapshot schedule

| Option | What came of it |
| --- | --- |
| Count a series as due whenever its last time is in another period | It mends G2, and is worse. Each jump takes a snapshot and expires the oldest. In the test, ten jumps in 30 s replaced all that the series had. |
| Ask whether any kept snapshot lies in this period | A snapshot that was named for tomorrow then stands in for tomorrow's, a day stale. Not built. |
| Expire misdated snapshots first | With a calendar that is behind, the sound ones are those that look misdated. Not built. |
| Expire only what is old by the steady clock | A node knows no age from before its start, so nodes that restart weekly would never expire a month's series. Not built. |
| The first option, paced by the steady clock | Chosen. Every node notes when it sees a series' snapshot come. If its calendar has not kept time since, within a tenth of the period, the next waits for one whole real period. |

Nothing new is stored, so it works beside 0.5.0 and on the trees that 0.5.0 has left with a future time. A short jump usually takes no snapshot at all.
A node that has seen no snapshot since its start has nothing to pace by, so it follows rule 2: the series must be due by every time that the node thinks possible.

## Every schedule, expiry and age

"Ahead" and "behind" are what a jump did in 0.5.0. The last column is empty where nothing had to change.

| What | Ahead | Behind | Now |
| --- | --- | --- | --- |
| A series' next snapshot | The series ended until that time. | It paused for as long. | It is paced as above. |
| A series' expiry | It goes by count and number. Each jump could cost one snapshot. | Nothing. | A jump costs none. |
| A scheduled snapshot's name | The minute that came round again had no snapshot. | The same. | The name gets `.2`. |
| Recent snapshots, which hasten a flush | A future one always counted, and the search assumed an order. | The same. | Rule 1. |
| `status` and `shoal_snapshot_due` | They said nothing, or gave a negative age. | The same. | They name a late or future snapshot. |
| The time of the last backup | It stuck, and silenced `ShoalBackupOld`. | It is not recorded, so the alert fires. | Rule 1, and `ShoalBackupMisdated`. |
| Backups' order and pruning | They go by number and count. Later names follow the wrong one by milliseconds. | The same. | |
| Backups' turns and pins | They use conditional writes and steady clocks. | The same. | |
| `finalize --after` | It finalized at once, for good. | It waits while the calendar is wrong. | Rule 2. |
| The outcome of a killed `shoal rm` | A month's jump dropped it, so the repeat removed a new tree. | The same. | [Only steady time counts](bugs/G38-a-wrong-calendar-forgets-a-killed-removal.md). |
| Jobs' runs, purging, grace periods, silent clients, kept answers, probation and evictions | They use steady clocks, or count rounds, or never end. | The same. | |
| A silent maker's unclosed file | Another's `chmod` froze it a day early. A future mtime barred that for good. | It waited. | Rule 2, and a day by the owner's steady clock is enough. |
| A pack's age, for compaction and storage classes | A future pack held back all behind it. A jump compacts early, which only costs money. | Compaction waited. | Rule 1. |
| Watermarks | The writer's future time spread to all later marks, so a salvage vouched for changes that it had lost. | A salvage vouches for less. | Rule 1, in the writer and in the salvage. |
| A node's abandoned receipts | A future file stayed. One that goes early only cannot vouch. | It stayed. | The distance counts, either way. |
| Lists of hot chunks | A future list stayed, at full weight. Those that go early are hints. | They stayed. | The same. |
| Whether an inode is settled | A future ctime kept it out of listings' replies. | The same. | The same. |
| A clone's private mark, a repair's hold, a publication's note | The distance counts. A clone begins again, an inode stays in doubt, and a note is checked early. | The same. | |
| Seniority among racing changes | One change goes last. | One goes first. | |
| Saved results of `fsck` | A future one is not used. | The same. | |
| The disk cache's order of use | Files that were used then are evicted late. | They are evicted early. | |
| The autoscaler | Its schedule follows the clock's face and stores nothing. Its cool-downs are steady. | The same. | |
| Slowings | A worker is not slowed while its calendar is past the end. | It is slowed for longer. | |
| Credentials | Certificates never end. One with `--expires` is refused while the calendar is past its end. | It is accepted for longer. | |
| The bucket's temporary keys | They are renewed early. | The store's refusal renews them. | |
| The audit log | Events carry the wrong time. The store's own rules expire them. | A search needs an earlier `--since` to find them. | |

## What is left

What was left was first written into the guarantees as assumptions. That weakened a promise and mended nothing, so they are gone again.
Two cases are fixed: [a checkpoint's wrong time](bugs/G34-a-wrong-time-that-has-passed.md) and [a killed removal's outcome](bugs/G38-a-wrong-calendar-forgets-a-killed-removal.md). Two are known issues, whose files have the options.

- [G36](bugs/G36-a-node-believes-its-first-calendar.md): rule 2 believes a calendar that the store's clock shares at the start, and any that lasts a day. `finalize --after`, `slow --for` and `--expires` believe the operator's, since a node's is no surer and a credential can be issued with none running.
- [G37](bugs/G37-a-salvage-orders-runs-by-the-calendar.md): a salvage believes a checkpoint's time unless a later watermark or the store's time for its object contradicts that.
