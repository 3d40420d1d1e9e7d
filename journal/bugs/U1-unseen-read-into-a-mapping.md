# An unseen read into a shared mapping can be lost (open)

**Found by** the review of the design, a model.

**How it showed.** An `O_DIRECT` read from a local disk into a mapped file of the tree lost bytes while another worker read that file. So does a read by io_uring or AIO, or by a caller that the mount cannot see.

**Cause.** As in [M1](M1-read-into-a-mapping.md): the pages are pinned, and then dropped.

**Why it stays.** `invalidate_complete_folio2` in `mm/truncate.c` removes a clean page whatever its pins, and the page is dirtied only when the read ends. Nothing tells a FUSE server of a pin, and a read from another file system sends it no request. Not dropping would show other mounts old bytes, and `fuse_file_mmap` drops at each `mmap` in any case. The one clean refusal is to ask for no shared mappings, which takes read-only ones away too. Failing the faults of unseen callers would end SQLite's WAL in every sidecar.

**Test.** `mount.TestAnAsynchronousReadIntoAMappingKeepsItsBytes`, marked as expected to fail. The way round is to read into ordinary memory, and copy.
