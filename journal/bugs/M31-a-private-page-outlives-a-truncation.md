# A changed page of a private mapping outlives a truncation

**Fixed for a backed mount that hears of the truncation. Found by** a tester of backing files, a model.

**How it shows.** A job changes one byte of a private mapping. The file is then opened with `O_TRUNC` and written anew. That whole page keeps its old bytes, while the others show the new ones. On a local disk the truncation discards the page, so all show the new bytes. No stored byte is affected.

**Cause.** The kernel discards private copies only when it lowers a size (`truncate_pagecache` in `mm/truncate.c`). A drop of pages spares them. A truncation does not lower a backing file's size, which is [only an upper bound](../mappings.md#from-the-prototype-to-the-mount).

**Fix for a mount's own truncation.** Before it answers, the mount lowers the backing file's size, and repeats that until the kernel shows it. The caller holds the inode's lock meanwhile, so nothing on that mount can grow the file first. The change is over by then, so the fills whose pages the kernel waits for can go on.

**Fix for another mount's truncation.** We first looked only at the revocation of the pages, which comes before the change, so that the fills would wait for it. But the lease on the size is revoked after the commit and before the acknowledgment.
The mount now lowers the backing file's size whenever it takes a lease on a size that has shrunk, and that revocation waits for it.

**Cost.** A truncation waits for one look-up on each mount that has had pages of the open file, and for 500 ms at most. That was reasoned, and not timed.

**Why the rest is open.** A mount that is cut off through both the truncation and the rewrite never learns of the size in between. FUSE reports no `mmap`, so such mappings cannot be refused either. A mount without backing files lowers the kernel's own size, which discarded the page in 10 runs of 10. But the truncation waits for that only briefly, for the reasons in [A25](A25-a-mapped-files-truncation-shows-late.md).

By its source, NFS does the same: `nfs_vmtruncate` calls `truncate_pagecache` for its own truncation, and another client's only reaches `invalidate_inode_pages2`, which spares private copies. POSIX leaves it open whether a private mapping shows later changes of its file.

**Tests.** `mount.TestATruncationDiscardsAChangedPrivatePage` and `mount.TestAnotherMountsTruncationDiscardsAChangedPrivatePage`. `mount.TestATruncationThatAMountMissesDiscardsAChangedPrivatePage` is marked.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. The kernel spares private pages, and NFS kept the page too.
