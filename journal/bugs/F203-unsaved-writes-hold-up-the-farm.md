# F203: a slow writer's unsaved writes held up the farm

**Fixed.** Found and traced by testers, models, on real processes.

**How it showed.** A workstation with `--save-on-close` saved eight files at 20 Mbit/s, and the farm's `ls -l` waited 31 to 37 s. With journals of 1 MiB/s it waited 24 to 62 s.

**Cause.** A mount answered up to 64 MiB of writes early, whatever the pace at which they were saved. All of them went straight into the connection, so a look at one file waited for all.

**Fix.** A mount promises only what it can save in about a second (`mount/outflow.go`).

- The bound is what has been saved lately, by early and ordinary writes alike. Writes that have no answer yet count against it, since they share the link. An idle mount may promise 160 KiB, unless a write has been slow in the last 30 s.
- Unsaved writes queue in the client, and not in the connection (`fsclient/uplink.go`). Those of a recalled file pass the others, both for slots and for the link. On a full link the others wait until the recall is over.
- Once a recall has lasted 200 ms, the mount promises nothing until a second after its end.

**What was tried.** A first trial took any write while the unsaved bytes were under the bound. By reading, that lets one write of 1 MiB hold a look for 16 s at 0.5 Mbit/s, so a write must now fit. The third rule came last:
without it each `stat` waited about a second, but an `ls -l` of eight busy files waited 9.0 s, since the others were filled again meanwhile.

| The longest `ls -l`, from one run each on a crowded machine | Before | After |
| --- | --- | --- |
| 8 files at 20 Mbit/s | 31 to 37 s | 0.8 s |
| 4 files, with journals of 1 MiB/s | 24 to 62 s | 5.3 s, before the third rule |
| 2,500 files at 300 ms | lost writes | 1.2 s |
| 8 files in writes of 16 KiB at 2 Mbit/s | | 2.9 s |
| 4 files in writes of 128 KiB at 0.5 Mbit/s | | 4.1 s |

A tester, a model, then saw looks of 17 to 20 s at a steady 1 Mbit/s, behind eight ordinary writes of a megabyte. With a connection of their own for unsaved writes that is 6.1 s, since those still share the link.
Beside twelve readers on a downlink of 0.5 Mbit/s a look still takes 11 to 20 s, against 35. Nothing holds a mount's reads back for a recall.

**Cost.** After a pause the bound must grow again, and it doubles with each commit. On a fast link, 16 MiB from an idle mount took 0.65 s in place of 0.55 in writes of 4 KiB, 0.17 in place of 0.12 in writes of 128 KiB, and 0.15 in place of 0.13 in writes of 1 MiB.
Those are medians of seven alternating runs on four crowded cores. A distant workstation pays up to six more round trips for a frame.
A job that scatters small writes over thousands of files now waits for them as it writes, at about 100 a second for each shard at 300 ms. They were saved no faster before.

**Tests.** `TestAMountThatSavesNothingSoonPromisesNothing`, `TestTheBoundOnUnsavedBytesIsAboutASecondsWorth`, `TestNothingIsPromisedDuringALongRecall`, and the two of `TestARecalledFileGoesFirst`.
`TestAQuotaLeavesAPrefixOfTheUnsavedWrites` holds all saves back while it writes 2 MiB. It now leaves the pacing out by its rule, and keeps its writes and its checks. So does `TestASalvageDoesNotMendAFileThatHasLostAnUnsavedWrite`.
`TestAQuotaLeavesAPrefixOfPacedWrites` has the pacing on, and `TestAnUnsavedWriteWaitsBehindNoOrdinaryOne` shows the separate connection.
