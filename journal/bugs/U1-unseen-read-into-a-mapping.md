# An unseen read into a shared mapping can be lost (open)

**Found by** the review of the design, a model.

**How it showed.** An `O_DIRECT` read from a local disk into a mapped file of the tree lost bytes while another worker read that file. So does a read by io_uring or AIO, or by a caller that the mount cannot see. By reading, so does one through overlayfs, whose descriptor is not the mount's, or from a mount in another mount namespace.

**Cause.** As in [M1](M1-read-into-a-mapping.md): the pages are pinned, and then dropped.

**Why it stays.** `invalidate_complete_folio2` in `mm/truncate.c` removes a clean page whatever its pins, and the page is dirtied only when the read ends. Nothing tells a FUSE server of a pin, and a read from another file system sends it no request. Not dropping would show other mounts old bytes, and `fuse_file_mmap` drops at each `mmap` in any case. The one clean refusal is to ask for no shared mappings, which takes read-only ones away too. Failing the faults of unseen callers would end SQLite's WAL in every sidecar.

**A second design, tried from outside.** Keep hold of the dropped pages, by splicing them into a pipe, and look at them afterwards. With a staged AIO read of 64 KiB the file and the mapping lacked the bytes, and the pipe had them all. So a loss can be found. It was not built, for three reasons. The mount does not know which pages are pinned, or for how long, so it would have to keep every page that was ever written back: a read from a local disk sends it nothing, and io_uring pins a registered buffer for good. The job's call has returned by the time that the mount looks, so it would still read old bytes in its own mapping. And another mount may have changed the page since, so the bytes could not be put back.

**A third design, built.** Take the buffer from the caller's io_uring, as [A13](A13-unseen-flags.md) takes a flag, and store the bytes there. The staged read then kept them. With the ring's entry cleared after the submission, which programs may do, it lost them as before. It was not kept. A wrong match writes into a job's memory, and the rule that makes [M1](M1-read-into-a-mapping.md)'s store safe does not hold: the caller of an asynchronous read may unmap the buffer, or end and have its id reused, before the store.

**A fourth design, built in part.** Let one worker map a file for writing, and have the owner refuse all others with ETXTBSY in place of a recall. In 10 staged reads each, another worker's read then lost nothing, and failed every time. But a `write` or a second `mmap` on the mapping's own worker still lost the bytes in all 10, since each drops the pages too.
It was not kept: it fails every reader of a live database, and leaves the loss.
**A fifth design, built.** Serve writable mappings from the backing file, with its write-backs under the same lease. An AIO read from a stopped mount pinned 16 pages. The table counts the rounds of 10 in which `msync` succeeded and the bytes were lost.

| meanwhile | as it is | through the backing file |
| --- | --- | --- |
| nothing | 0 | 0 |
| another `mmap` | 10 | 0 |
| a `pwrite` on the same worker | 10 | 10 |
| another worker's read | 10 | 10 |

It was not kept. The last row ends only with the fourth design's refusal of every reader. And the kernel writes a backing file's pages back for none of `read`, `fsync` and `close`, so the mount would have to, or lose stores in plain use.

**A sixth design, tried from outside.** Drop gently, by `MADV_PAGEOUT` and `POSIX_FADV_DONTNEED`, and wait until no page is left. Those spare pinned pages: all 16 stayed, nothing was lost, and without a pin all went, in 10 rounds each. But once a second process had them mapped, all 16 stayed with no pin. SQLite and LMDB share their mappings in just that way, so their recalls would never end.

**Newer kernels** add nothing here. The notifications in the newest `fs/fuse/notify.c` that could be read can drop, store and fetch pages, and none takes a page out of mappings while it stays in the cache.

**Test.** `mount.TestAnAsynchronousReadIntoAMappingKeepsItsBytes`, marked as expected to fail. The way round is to read into ordinary memory, and copy.

**By default** what remains cannot happen, since [writable shared mappings are refused](../mappings.md). It needs `--writable-mappings`, which its test gives.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. Six designs failed to narrow it. Only deleting `--writable-mappings` would end it, and that was turned down.
