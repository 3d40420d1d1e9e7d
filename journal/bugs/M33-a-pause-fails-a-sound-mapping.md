# M33: a pause of a whole worker kills a job that has read nothing old (open)

**Found by** a tester, a model.

**How it shows.** A job and both processes of its mount were stopped for 5 s, as in a paused virtual machine. Another worker appended to a file that the job had mapped. The job was woken 3 s after its mount, and got SIGBUS at a byte that had never changed, in 3 of 3 runs. With 0.4.0 it read on.

**Cause.** It is a cost of narrowing [U3](U3-dead-mount-keeps-pages.md). The mount cannot tell whether a page was read during the freeze, so `judgeSuspects` fails the file's handles for any newer version.

**Why it is open.** There was no time to try a fix. One idea is to spare a file that has only grown past the pages which the kernel had.

**Test.** `mount.TestAMappingOutlastsAnAppendDuringAPauseOfItsWorker`, which is marked.
