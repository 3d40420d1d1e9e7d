# V214: a leaver that crashes in a prepared shrink stalls reads

**Open.** Found by a tester of the core, a model. No fix has been tried, and it has no marked test yet.

**How it shows.** Six nodes of nine were drained by command, and one was killed. Looks waited 1.4 to 1.7 s in three runs of three, where under 1 s is promised.

**Cause.** We have not traced it.

**A fix to try.** Serve its shards' reads as soon as after any other crash.
