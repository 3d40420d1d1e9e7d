# Dirty pages, or many writers, took a mount far past `--max-memory`

**Found by** the review of the code and the tester of the mount, each a model.

**How it showed.** With a limit of 128 MiB, an `msync` of 400 MiB took the process to 192 MiB, and 256 writers took it to 273.

**Cause.** Each large request has a buffer of 1 MiB outside the heap, and the mount read requests as fast as they came.

**Fix.** Requests stay in the kernel while large ones fill a quarter of the limit. Root's mount also holds dirty pages to an eighth, through `max_bytes` of its device. If no large request ends for half a second, the mount reads on, since they may be waiting for one that it has not read. So writes that wait out an outage still pass the limit.

**Why the rest stays.** The kernel hands requests over in one queue, and a large one only whole: a read with too small a buffer fails the request (`fuse_dev_do_read` in `fs/fuse/dev.c`). So a mount that stopped reading in an outage would see no fill, and no call that its cache can answer. The kernel does not force the mount to keep them in memory. It could move them to a file on the worker's disk, but a successor must find them there, and a worker may have no disk, or a full one. That was not built.

**Test.** `fusedev.TestLargeRequestsKeepToTheirShareWhileTheyEnd`. `fusedev.TestLargeRequestsKeepToTheirShareInAnOutage` shows what remains, and is marked as expected to fail. The limit on dirty pages has no test in the project.

**Cost.** With `--max-memory`, small requests can wait behind large ones.
