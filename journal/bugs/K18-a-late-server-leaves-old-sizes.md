# A serving process that is late, but runs, leaves the kernel its old sizes

**Found by** the authors, models, as what the fix of K1 leaves.

**How it showed.** A test made the server spin with its table of inodes locked. Another mount grew a mapped file once the lease had lapsed. The old bytes were gone from the mapping, but a byte past the old end gave SIGBUS. `sendfile` ends early in the same way. That lasts until the server catches up, or for 30 s.

**Cause.** The keeper drops a late server's pages, but raises the sizes only of one that it has killed.

**Fix.** None. Killing every late server is K1, which was worse. A keeper that raises a size behind a living server makes the kernel pad that server's next short fill with zeros, which is worse than a short answer. It could first set a flag that bars fills, and then drop the pages to wait out those under way, but the server would have to learn every size back before it went on. That was thought through and not built.

**Test.** `mount.TestAServerThatIsLateButRunsLeavesNoMappingStale` is expected to fail.

**Cost.** None.
