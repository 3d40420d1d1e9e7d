# V4: a one-way cut in an outage got no failover

Found on real processes by a tester, a model.

## How it showed

While the bucket was down, a firewall dropped all that was sent to one node's port. Calls on its shards waited until the bucket was back.

## Cause

A successor woke only if the owner's heartbeats stopped. Those go over the owner's own connections, which still worked.

## Fix

While an owner has consented, its two other replicas send it heartbeats too. Each also counts it as forsaken once those have gone unanswered for 2.25 s. Both must still agree, and no safety rests on when they do.
The longest call was then 5.5 s. That is more than for a full cut, since the owner renews its lease until it is sealed.

## Cost

In an outage, each replica sends three more heartbeats a second to each of its owners that it did not beat to already.

## Tests

`simulation.TestFailoverDoesNotWaitForTheBucket`, in the case where nobody can call a node.
