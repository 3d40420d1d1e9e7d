# B31: failover waits while flushes crowd its epoch out

Found on real processes by a tester, a model. **It is eased, but still open.**

## How it shows

Six nodes took writes while all prefixes shared a limit of one PUT a second, and a node was killed after 8 s of that. Changes to its shards waited for 15.6 s, until the limit was lifted.
Three planners had tried to store the epoch 11 times by then. In a second run the dormant successors woke, and changes waited for 3.0 s. At five PUTs a second they waited for 5.8 s. Nothing was lost.

## Cause

A takeover needs an epoch, or else the owner's consent to its [dormant successor](../dormant-successors.md). The epoch's PUT has no priority over the nodes' flushes.
An owner consents once its pulses have been throttled for 5 s on end, so one lucky pulse withholds the consent while the epoch may still be unlucky. That part was read from the code; the logs show only that no successor woke.

## What was tried

In virtual time, six nodes with 64 shards flushed every 2 s to a store that answered in 50 to 200 ms. A node was killed after 4 to 23 s of a shared limit on PUTs.
Each cell has how many of 40 runs held a write for over 10 s, and the longest wait.

| Option | 2 PUTs a second | 1 | 0.5 |
| --- | --- | --- | --- |
| Before | 2, 10.5 s | 3, 12.5 s | 15, 30.8 s |
| An owner also consents for 15 s after one of its PUTs was throttled five times | 1, 11.1 s | 0, 9.6 s | 14, 32.2 s |
| **A takeover's PUT is repeated 20 ms after a SlowDown, up to 32 times** | 0, 5.7 s | 0, 5.4 s | 3, 16.9 s |
| Both | 0, 5.7 s | 0, 5.3 s | 0, 9.8 s |

We expected the consent to be the cure. But a PUT takes many seconds to be throttled five times, and an idle owner sends none.
The planner was simply too polite: it read the configuration back and paused after each refusal, and gave up after four. Under a shared limit, a sender's share of the PUTs is its share of the tries.
Repeating the conditional PUT is safe for the same reason as before, since any other outcome is still read back.

Only the repeats were kept. The consent (d3bb8ce2) helps beside them only below one PUT a second. It would also be given whenever one shard's prefix is throttled, and an owner that has consented cannot vouch alone.
Holding flushes back while a node is silent was not built. The hold needs a bound, since an epoch that cannot be stored would then fill the journals.

The tester's case then ran five times on real processes, at one PUT a second. The longest changes took 2.9, 3.8, 3.0, 5.8 and 3.0 s.

## Consent after five refusals in a row

An owner now also consents for 15 s once five of its node's PUTs in a row have been throttled, whatever their keys. That comes much sooner than five refusals of one PUT.
These runs are as above, at half a PUT a second, with the kill after 4 to 15 s.

| An owner also consents | Runs with a wait of over 10 s | Longest wait |
| --- | --- | --- |
| Never | 10 of 48 | 19.2 s |
| While its pacer counts half of the requests as refused | 4 of 24 | 18.9 s |
| **After five refusals in a row** | 1 of 48 | 10.9 s |
| After any refusal, which would copy every working set for one SlowDown | 0 of 24 | 5.8 s |

No rule of safety changes, since consent may be given at any time. By reasoning, it is now also given on a node whose only busy shard is throttled, and that node cannot vouch alone meanwhile.

## What remains

Luck still decides until the owner and its successor have both been refused that often. The marked test needs a probe that writes to the configuration's own key, which we did not want to risk. The wait grows with the number of nodes that flush, and with a tighter limit.

## Tests

`simulation.TestATakeoversEpochOutbidsOtherPuts` fails without the repeats, and `TestLuckyPulsesDoNotKeepFailoverWaitingForAnEpoch` without the consent.
`TestFailoverDoesNotWaitForAThrottledEpoch` is expected to fail. It leaves luck out, by throttling every PUT of the configuration and nothing else.
