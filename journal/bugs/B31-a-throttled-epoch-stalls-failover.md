# B31: failover waits while flushes crowd its epoch out

Found on real processes by a tester, a model. **It is open.**

## How it shows

Six nodes took writes while all prefixes shared a limit of one PUT a second, and a node was killed after 8 s of that. Changes to its shards waited for 15.6 s, until the limit was lifted.
Three planners had tried to store the epoch 11 times by then. In a second run the dormant successors woke, and changes waited for 3.0 s. At five PUTs a second they waited for 5.8 s. Nothing was lost.

## Cause

A takeover needs an epoch, or else the owner's consent to its [dormant successor](../dormant-successors.md). The epoch's PUT has no priority over the nodes' flushes.
An owner consents once its pulses have been throttled for 5 s on end, so one lucky pulse withholds the consent while the epoch may still be unlucky. That part was read from the code; the logs show only that no successor woke.

## What might fix it

Neither was built.

| Option | The difficulty |
| --- | --- |
| Consent whenever most of a node's PUTs are throttled | An owner that has consented cannot vouch alone, so two faults would cost more for as long as the throttling lasts |
| Hold flushes back while a node is silent and no epoch has said so | The hold needs a bound, since an epoch that cannot be stored would then fill the journals |

## Tests

`simulation.TestFailoverDoesNotWaitForAThrottledEpoch` is expected to fail. It leaves luck out, by throttling only the configuration.
