# Q24: short processes and scattered changes escape a slowing

**Found by** a tester, a model, on real processes.

**How it showed.** At 10 calls a second, `xargs rm` over many folders made 150 removals a second, and one `rm` for each file made 101.

**Cause.** Since [P5](P5-a-slowed-job-holds-its-folder.md), a thread's first change in a folder was not delayed. The thread owed the time at its next close, which `rm` never makes.

**Fix.** That change is delayed too, by at most 250 ms. Both cases now make 10 removals a second.

**Cost.** From the code: another user who enters the folder just as the change begins can wait those 250 ms, if the folder has had no request of such a user for 2 s. A limit below 4 calls a second does not hold such a job to it.

**Test.** `mount.TestASlowedUserIsSlowedInEachFolderThatItHasListed`.
