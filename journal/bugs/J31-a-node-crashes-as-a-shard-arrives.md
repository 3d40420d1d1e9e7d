# J31: a node crashed if a shard arrived while the bucket was failing it

**Found by** a soak, after 15 minutes. It came with the fix of [V3](V3-moved-shards-without-failover.md), so no release has it.

**How it showed.** A node panicked in a resize under a throttled bucket. The soak then destroyed a machine of another zone, so the shards of both waited.

**Cause.** Since V3's fix, a handoff's segment has a successor before it starts. Its log is open for a moment before it has its first mark, and the renewal of consent read that mark. Thousands of seeds had passed, since no virtual time goes by in that moment.

**Fix.** The renewal passes over a log with no mark, as the step towards consent already did. Every other walk of the open logs was read, and allows for such a log.

**Cost.** None.

**Test.** `journal.TestConsentIsSteeredPastALogThatIsStarting`, seen to panic without the fix.
