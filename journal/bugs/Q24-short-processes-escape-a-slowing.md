# Q24: short processes and scattered changes escape a slowing

**Open.**

**Found by** a tester, a model, on real processes.

**How it showed.** At 10 calls a second, `xargs rm` over many folders made 150 removals a second, and one `rm` for each file made 101.

**Cause.** Since [P5](P5-a-slowed-job-holds-its-folder.md), a thread's first change in a folder was not delayed. The thread owed the time at its next close, which `rm` never makes.

**Fix.** We delayed that change too, by at most 250 ms, and both cases then made 10 removals a second. That is undone. Another user who has queued on the folder's lock sends no request, and so waited 250 ms for each process ahead. A tester saw a create take 10.1 s behind 48 of them, against 0.4 s without the fix.

**Test.** `mount.TestASlowedUsersFirstChangeInAFolderIsSlowed`, which is marked.
