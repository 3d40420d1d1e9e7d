# After a stall of large requests that all nodes share, flushes resume late (open)

**Found by** a developer, a model, while it fixed [E16](E16-large-puts-that-stall.md).

**How it showed.** In the simulator every node's proxy left large PUTs unanswered for four minutes. A flush ended 43 s after the proxies were mended. Nothing is lost.

**Cause.** A request that times out while one byte passes may be on a thin link behind a proxy that buffers it. So each try gets twice the time, up to 20 minutes, and its hedges are sent at doubling intervals. After a long stall the next may be minutes away.

**Fix.** None was built. More hedges would share a thin link among copies of one pack, and none would arrive. E16's probe could tell the waiting request that its size passes again, but it runs only every 20 s.

**Test.** `simulation.TestAFlushEndsSoonAfterEveryProxyAnswersLargePutsAgain` is expected to fail.
