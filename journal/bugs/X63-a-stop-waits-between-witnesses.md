# X63: a stop took 102 s when one node of six could store

**Found by** a tester, a model, who saw it once on real processes. The simulator then repeated it.

**How it showed.** Five proxies of six failed large PUTs. In six runs in virtual time, the stop took 53 to 93 s. Nothing was lost.

**Cause.** A node proves its fault by a witness that passes the same PUT. It paused for 20 s after each witness that failed too.

**Fix.** In a stop that pause is 2 s, unless the store was throttling. The same runs took 22 to 24 s.

**Cost.** If no node can store, a stop sends ten times as many probes. That was reasoned.

**Test.** `simulation.TestAStopSoonFindsTheOnlyNodeThatCanFlush`, seen to fail without the fix.
