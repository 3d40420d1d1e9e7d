# On a cut-off mount, a `mkdir` in the top folder kept mappings stale

**Found by** a tester of the clients, a model.

**How it showed.** A job had 200 files mapped through `O_RDWR` descriptors. Its mount was cut off, and another job there began a `mkdir` in the tree's top folder. After another worker's writes had returned, 136 mappings showed the old byte for up to 2.3 s. With 1,000 files 936 did, for over 6 s.

**Cause.** Before it dropped pages that might be dirty, the mount opened the file itself, to start their write-backs together. The way there can take the root's lock, which the `mkdir` held. Since [N30](N30-a-change-in-the-root-hangs-for-good.md) each such open gives up after 1 s, or 7 s without root, and 64 run at once. Before that it would have waited for the whole cut. The raise of a log's size went the same way.

**Fix.** A drop waits for that open only while the lease lasts (`dropStores`). In a lapse the open runs beside the drop, and root's goes by handle. A log's size is raised from what the mount knows, unless the kernel's may be larger. The tester's load now shows no old byte, with 200 files or 1,000.

**What remains.** Behind that lock a mount without root writes dirty pages back one by one, so very many can outlast the lease, as in [M7](M7-cut-off-mapping-is-stale.md). Before Linux 6.16 the drop is followed by a second pass that still needs the open; that path was not run.

**Test.** `mount.TestALapseDoesNotWaitForTheRootsLock`.

**Cost.** One more goroutine for each drop of stores, and before Linux 6.16 a second open. Neither was timed.
