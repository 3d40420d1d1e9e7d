# T24: after nodes join one by one, cached files are slow in an outage of the bucket

**Found by** a tester, a model.

**How it showed.** 17 and 22 of 90 files that the day's nodes had cached took over 4 s. If all the nodes joined at once, none did.

**Cause.** A joiner learns the earlier sets of caching nodes from a peer, but passed over the present one. It so rated the day's set by its own few seconds, and six later changes pushed that out.

**Fix.** It takes the peer's word for how long the present set has lasted.

**Cost.** None.

**Test.** `cache.TestAJoinerKeepsTheSetThatFilledTheCachesBeforeItCame`.
