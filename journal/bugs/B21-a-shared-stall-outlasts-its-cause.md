# After a stall of large requests that all nodes share, flushes resume late

**Found by** a developer, a model, while it fixed [E16](E16-large-puts-that-stall.md).

**How it showed.** In the simulator every node's proxy left large PUTs unanswered for four minutes. A flush ended 43 s after the proxies were mended. Nothing is lost.

**Cause.** A request that times out while one byte passes may be on a thin link behind a proxy that buffers it. So each try gets twice the time, up to 20 minutes, and its hedges are sent at doubling intervals. After a long stall the next may be minutes away.

**Fix.** When E16's probe stores and reads back a size, each request up to that size which was overdue before the probe set out is started afresh. While the witness stalls too, the probe is repeated after 1 s in place of 20.
More hedges were no cure, since they would share a thin link among copies of one pack.

**Cost.** In such a stall, each node makes a few small requests every 5 s or so. This was reasoned, and not measured.

**Test.** `simulation.TestAFlushEndsSoonAfterEveryProxyAnswersLargePutsAgain`.
