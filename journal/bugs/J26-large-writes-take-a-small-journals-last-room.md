# Large writes take the room that a small journal keeps for small changes (open)

**Found by** the tester of the core, a model, as a lead.

**How it showed.** In the simulator, with journals of 8 MiB and the bucket down, writes of 1 MiB filled them, and a create then waited for the bucket too. With twelve nodes and journals of 64, 128 or 256 MiB, creates passed on all 48 shards.

**Cause.** A large write is admitted while the journal is under its limit for those, whatever the write's size, so that it cannot starve. The eighth that is kept for small changes is then less than one write.

**Fix.** None was built. Stopping large writes one write early for each owner would leave the smallest journals next to no room for them. The default journal keeps 256 MiB.

**Test.** `shard.TestSmallChangesPassASmallJournalThatIsFull` is expected to fail.
