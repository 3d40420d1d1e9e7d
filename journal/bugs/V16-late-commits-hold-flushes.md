# V16: a late commit every few seconds kept writes out of the bucket

**Found by** a tester, a model.

**How it showed.** The network lost packets for 0.15 s in every 3 s. With `--flush-after 30s`, small frames reached an idle bucket after about 100 s.

**Cause.** One late commit makes a node count as congested for 5 s. It then ran a quarter of one flush, until its journal filled, however old the data was.

**Fix.** The flushes that may run double with each eighth of `--flush-after` by which a shard's data has outstayed that time. So they reach a hurried drain's four at one and a half times that.
Counting all such data as due would have been simpler. But most flushes begin at that very age, and they would then never [give way on a full link](../calls-on-full-links.md).

**Cost.** On a link that stays full, old data now takes a larger share from commits. That was reasoned, and not measured.

**Test.** `shard.TestLateCommitsDoNotKeepOldWritesOutOfTheBucket`.
