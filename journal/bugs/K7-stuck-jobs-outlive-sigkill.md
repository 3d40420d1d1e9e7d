# Jobs behind a page fault outlived SIGKILL

**Found by** the review of the code, a model.

**How it showed.** On a cut-off mount, a job whose `mmap` or `write` waited for another thread's fault could not be killed. Nor could one that had stores.

**Cause.** The fault's read-ahead is a background request, so no INTERRUPT ended it, and it kept its pages locked.

**Fix.** A waiting fill is failed once its thread or process is gone ([A6](A6-killed-jobs-asynchronous-writes.md)). Whoever else wants the page asks again. An unlock that waits for stores gives way to a fatal signal. A job that waits behind the fault of another that lives still stays.

**Test.** `mount.TestKilledJobsEndAndTheirWritesNeverLand`. `mount.TestAJobBehindAnothersFaultCanBeKilled` shows what remains, and is marked as expected to fail: the kernel waits for a page's lock there in a sleep that no signal ends.

**Built, and taken out again.** The mount failed each fill that had waited 3 s, which frees its page for a moment. The killed job was then gone after 7 s. But the living job's fault failed during the cut, which is SIGBUS for a program: `filemap_fault` in `mm/filemap.c`
asks again only so often, and the mount cannot tell which try it has.

**Cost.** None.
