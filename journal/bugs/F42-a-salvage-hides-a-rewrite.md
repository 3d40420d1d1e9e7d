# F42: after a salvage, a worker cannot rename a frame that was rewritten before it

**Found by** a tester, a model, on real processes.

**How it showed.** A `--save-on-close` worker lost writes to a quota, and another rendered the frame again. After a salvage that lost nothing, the first worker's rename gave EDQUOT.

**Cause.** A salvage raises every version that its shard shows, so the mount counted only writes after it.

**Fix.** The owner also tells the position of the last write that it has kept. A node of an earlier release does not, and the refusal then stays.

**Cost.** By the code, one more row is read for the rename of such a file.

**Test.** `fsck.TestOnlyAWriteCountsAsOneAcrossASalvage`, seen to fail without the fix.
