# A changed page of a private mapping outlives a truncation

**Open for another mount's truncation, as on NFS. Found by** a tester of backing files, a model.

**How it shows.** A job changes one byte of a private mapping. The file is then opened with `O_TRUNC` and written anew. That whole page keeps its old bytes, while the others show the new ones. On a local disk the truncation discards the page, so all show the new bytes. No stored byte is affected.

**Cause.** The kernel discards private copies only when it lowers a size (`truncate_pagecache` in `mm/truncate.c`). A drop of pages spares them. A truncation does not lower a backing file's size, which is [only an upper bound](../mappings.md#from-the-prototype-to-the-mount).

**Fix for a mount's own truncation.** Before it answers, the mount lowers the backing file's size, and repeats that until the kernel shows it. The caller holds the inode's lock meanwhile, so nothing on that mount can grow the file first. The change is over by then, so the fills whose pages the kernel waits for can go on.

**Why the rest is open.** For another mount's truncation, the same would have to happen inside the revocation. The kernel then waits for locked pages, whose fills can wait for the change that the revocation holds up, so only a timer could end that wait. A mount that was cut off never learns of the size in between. FUSE reports no `mmap`, so such mappings cannot be refused either.

By its source, NFS does the same: `nfs_vmtruncate` calls `truncate_pagecache` for its own truncation, and another client's only reaches `invalidate_inode_pages2`, which spares private copies. POSIX leaves it open whether a private mapping shows later changes of its file.

**Tests.** `mount.TestATruncationDiscardsAChangedPrivatePage`, and `mount.TestAnotherMountsTruncationDiscardsAChangedPrivatePage`, which is marked.
