# The record of slow calls

## The problem
Twelve resizes on 48 machines gave p99 ratios from 0.53 to 3.86. Finding out why took a patched build with counters, and another run.
The histograms said that some writes were slow, but not what they had waited for, or on which node.

## Options
| Option | Verdict |
| --- | --- |
| Each end divides a call's time among stages, and keeps the call only if it was slow. `status` joins the two by client, node, method and request number | Chosen |
| The node puts its stages in the reply | Reasoned only. It needs no join, but a call that is answered early, cancelled or cut off gets no reply, and those are the calls of interest |
| A client sends each slow call to its node at once | Reasoned only. When a node stalls, thousands of clients would add a message for every call that it held up |
| Sampled tracing to a collector | Reasoned only. A sample misses the one call in 10,000 that sets a p99, and it needs another service |

A client's account rides on the timed echo that it already sends to a random node, whose rate is bounded for any number of clients. A node keeps the
16 slowest of every 10 s for 5 minutes, so a storm cannot push out what came before it, and memory is fixed. A node's limit is half a client's:
with equal limits, a call of 110 ms that spent 95 at the node would have no account there.

A mark charges the time since the previous mark, so the stages always add up to the call, and a wait that nobody marked shows as other work.
A trace with six marks took 0.7 to 0.85 µs and one allocation of 208 bytes, on a busy machine.

The first report was full of relayed heartbeats, which wait 100 ms on purpose. A handler that waits for news must excuse its call.

## Left as it is
The client's clock starts at its request to a node. Time in the kernel's folder lock, or in the mount before that request, shows only in the
mount's histograms. Calls between nodes have no record of their own. A client can fill a node's list with false accounts, under its own name.

## Details as of 0.6.0

An end shows `-` if its account is missing. A node keeps only the calls that it took 50 ms over, and only the 16 slowest of every 10 s. A client passes
its own on within a second, or on a large farm within a minute. The time before a call leaves the kernel or the mount is not counted.
