# Q16: a stall of a project's top lost a vendor's returned writes on sound shards

**Found by** a tester, a model, on real processes. It is also in 0.4.0.

**How it showed.** Vendors wrote frames with `--save-on-close` while some shards waited for 25 s, and the studio looked at the frames. Those on served shards lost writes if their project's top was on a stalled one. Their jobs got EIO.

**Cause.** A node admitted no call of a vendor until the top's shard had said, within the last 2 s, that the project had not ended. Renewals and write-backs waited with the rest, so the file's owner took the vendor for dead. The calls that keep a removed file open, or say that a file's maker lives, waited too.

**Fix.** A request that only keeps, uses or gives up a grant is a `wire.Holder`. Its inodes must still have been in the project, which their own shard knows, but the top is not asked. A lease that outlives its project ends at the first recall, and no new one is granted.

Other calls still wait for the top, and one of them may hold up a recall. The node counts that wait as a stalled write, so the holder goes on renewing. Exempting only the renewal, as was first suggested, would not do: a holder stops renewing after 4 s without progress.

**Cost.** A vendor of a removed project can finish the writes of a lease that it has, and keep a removed file from being purged. While a node waits for a top, a holder that hangs does not lose its lease there. These costs were reasoned, and not measured.

**Tests.** `shard.TestAVendorSavesItsWritesWhileItsProjectsTopIsStalled` and `TestAVendorKeepsARecalledLeaseWhileItsCallWaitsForItsProjectsTop`. Both get EIO without the fix.
