# V15: a leaver that died in an outage got no failover

**Found by** a tester, a model, who tried the fix of [V3](V3-moved-shards-without-failover.md).

**How it showed.** Three of nine nodes were being drained when the bucket went down, and one of them died 7 s later. Some of its shards waited until the bucket was back.

**Cause.** Their handoffs were still waiting for the leaver's flush. A node takes up no segment below one that it has claimed, and a dormant successor's epoch is below the handoff's. So no successor woke on a node that was also the handoff's target.

**Fix.** The successor takes the place of a handoff that has failed, or has not yet asked the old owner to stop. One atomic swap decides between the two. The rules of consent are unchanged: on any other node, that successor could already wake beside the handoff.

| Option | Verdict |
| --- | --- |
| End the flush when the bucket seems to fail | It passed the tester's case. But one pulse that is a second late raises that alarm, and the flush is [there for full links](V10-a-late-drain-loses-frames.md). |
| Wake only once the handoff has failed by itself | Its calls took over 9 s to give up on a silent node. |

**Cost.** If the owner was only paused and the successor cannot start, the handoff is lost, and a takeover follows it.

**Test.** `simulation.TestALeaverThatDiesInAnOutageFailsOver`, in which writes wait for 2.7 s.
