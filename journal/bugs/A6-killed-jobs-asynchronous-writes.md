# A killed job's io_uring write landed on its rerun, and one with AIO could not exit

**Found by** the tester of the mount, a model.

**How it showed.** On a cut-off worker a job was killed, and was gone in 10 ms. Its write overwrote the rerun's frame when the cut ended. Jobs with AIO under way outlived SIGKILL for the whole cut.

**Cause.** Those are background requests, for which the kernel sends no INTERRUPT, and nothing else gave a request up. io_uring does not even wait for them at exit.

**Fix.** Five times a second the mount looks at the process behind each waiting read, write and close, and gives the request up if all its threads are dying. That alone would let the job go before its write is withdrawn. But an exit closes its files, and FLUSH is synchronous and names the same table of descriptors as the WRITE. So a close waits for its process's writes through that handle, and gives them up if it is given up itself (`fusedev/async.go`).

A process that dumps core still counts as living, and a thread of the kernel always does. One that exits by itself takes no signal any more, so its requests are given up after 5 s. An unseen job is not let go, and waits out the cut. One that has given io_uring its only reference to the file sends no FLUSH, so its write may land up to 6.2 s after it.

**What failed first.** Dropping ASYNC_DIO cures both, and gives wrong bytes to io_uring's reads ([A2](A2-asynchronous-append-is-scrambled.md)).

**Test.** `mount.TestKilledJobsEndAndTheirWritesNeverLand`.

**Cost.** `close` waits for asynchronous writes. The looks happen only for requests that have waited 200 ms.
