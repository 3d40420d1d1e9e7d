# A serving process that is late, but runs, leaves the kernel its old sizes

**Found by** the authors, models, as what the fix of K1 leaves.

**How it showed.** A test made the server spin with its table of inodes locked. Another mount grew a mapped file once the lease had lapsed. The old bytes were gone from the mapping, but a byte past the old end gave SIGBUS. `sendfile` ends early in the same way. That lasts until the server catches up, or for 30 s.

**Cause.** The keeper drops a late server's pages, but raises the sizes only of one that it has killed.

**Fix.** None. Killing every late server is K1, which was worse.

**A second design, built in part.** The keeper raised the sizes of a late server too. The marked test passed, and a later `sendfile` was right. But once the server had caught up, the kernel still had 64 TiB for another open file, whose lease the server believed sound. `FIONREAD`, an append by flag and a lock from the end all use that size without asking. A count of raises in shared memory would tell the server, and was not built, since by reading it is not enough: a raise that comes between a living server's reply and its caller's waking gives `SEEK_END` 64 TiB, and pads a short fill with zeros. Those are wrong answers in place of SIGBUS.

**A third design, built.** The keeper raised a late server's sizes, and the server set each again once it saw the keeper's mark in shared memory. We delayed only the server's watch, by 4 s in each round. In 25 s, one `SEEK_END` of 573,909 then gave 64 TiB for a file of 100 bytes, against none of 591,587 without the raise. A write would have gone there, so it was not kept.

**Test.** `mount.TestAServerThatIsLateButRunsLeavesNoMappingStale` is expected to fail. `shoal check every-way` once met SIGBUS in 25 runs on starved processors, which was this or [M24](M24-frozen-server-leaves-a-logs-old-end.md). Over 35 later runs under the race detector, three at a time on two processors and some beside eight busy loops, did not meet it. A successor that was slow to start after a crash had the same end: [K22](K22-a-late-successor-leaves-old-sizes.md).

**Cost.** None.

**With [backing files](../mappings.md)** mappings are not affected. Nobody sees a backing file's size, so the keeper raises it whenever the server is late. `mount.TestAServerThatIsLateButRunsLeavesNoBackedMappingStale` shows that. The marked test runs without them.

**[The ruling](../open-bugs.md).** It stays listed, and no fix is left to try. It needs a starved mount, and the unbuilt count of raises would give wrong sizes. NFS gave SIGBUS too.
