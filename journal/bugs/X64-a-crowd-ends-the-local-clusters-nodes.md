# X64: a crowd of clients ended the local cluster's nodes

**Found by** a developer, a model, who followed up [a run of 10,000 clients](../crowds.md) in which two nodes were declared down.

**How it showed.** Four nodes of `shoal dev` had 1,000 descriptors each, and 700 clients connected at once. All four exited, in both of two runs. We do not know that the large run had the same cause.

**Cause.** Connections that are about to be refused take the last descriptors for a moment. The local cluster's journal opens a file ten times a second, to read its simulated delay. It took a failure of that for a failed write.

**Fix.** It keeps the last delay meanwhile. The same cluster then stayed healthy, and the clients for which it had no descriptors waited.

**Cost.** None.

**Test.** `fdreserve.TestTheLocalClustersJournalNeedsNoDescriptorToWrite`, seen to fail without the fix.
