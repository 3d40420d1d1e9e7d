# Q12: a vendor gets half of a snapshot from an adoption

**Found by** a tester, a model.

**How it showed.** A snapshot that was taken during `project create` opened for a vendor, and its deeper files gave ESTALE for good.

**Cause.** Each inode was judged by its own tag, and the adoption had tagged only some.

**Fix.** The top's shard records where the adoption ended. In an earlier snapshot the top counts as in no project. Our first try asked the snapshot for its queue of adoptions, and failed the test, since a snapshot shows that class of keys as it is now.

**Cost.** One position in the account. A project that 0.4.0 adopted has none, so its snapshots from that adoption stay as they were.

**Test.** `shard.TestAVendorDoesNotGetHalfOfASnapshotFromAnAdoption`.
