# A changed page of a private mapping outlives a truncation

**Open. Found by** a tester of backing files, a model.

**How it shows.** A job changes one byte of a private mapping. The file is then opened with `O_TRUNC` and written anew. That whole page keeps its old bytes, while the others show the new ones. On a local disk the truncation discards the page, so all show the new bytes. No stored byte is affected.

**Cause.** The kernel discards private copies only when it lowers a size (`truncate_pagecache` in `mm/truncate.c`). A drop of pages spares them. A truncation does not lower a backing file's size, which is [only an upper bound](../mappings.md#from-the-prototype-to-the-mount).

**Why it is open.** A fix must lower that size at each truncation, before the file can grow again, and that waits for locked pages. The lowering of [M30](M30-populating-past-the-end-hangs.md) runs in the background, so it does not give that order. A mount that learns only the size after the rewrite would also have to be told of the smallest size in between. No fix was tried. POSIX leaves it open whether a private mapping shows later changes of its file.

**Test.** `mount.TestATruncationDiscardsAChangedPrivatePage`, which is marked.
