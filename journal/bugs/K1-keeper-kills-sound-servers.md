# With many open files, one node's death had the keeper kill each serving process in turn

**Found by** the review of the code, a model.

**How it showed.** A mount held 15,000 files open and locked, on two cores that it shared with four renderers. One node was killed. The keeper killed two sound serving processes, and a call waited 10.2 s.

**Cause.** All leases on that node's shards lapsed at once, and acting on each made the server late for its next round. The keeper took a late server for a stalled one. Each successor began with the same work.

**Fix.** For a late server the keeper drops the pages, which is all that safety needs. It kills only one that has also had no processor time for 450 ms, or is 30 s late.

**Test.** `keeper.TestALateServerThatStillRunsOnlyLosesItsPages` and `TestALateServerThatStandsStillIsReplaced`. The first case then had no kill, and a longest wait of 3.6 s.

**Cost.** A server that spins without renewing is replaced after 30 s, where it was 5.

**Left.** While a running server is late, the kernel keeps its sizes: that is K18.
