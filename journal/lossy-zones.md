# A zone that loses packets

## The problem
A tester, a model, saw calls of 8.6 s while a zone lost 20 to 40% of its packets. With writes of 1 MiB it was worse. Six nodes in network namespaces took 6 MB/s, and `nft` dropped 30% of the packets into and out of one zone.
The longest write took 25.8 s, and **three sound nodes were taken out** before the lossy ones.

TCP turns loss into stalls that double. A stall of 1.8 s counts as a cut, a cut has two ends, and of equals the newest node went. Relief by latency needs 15 s, and never came first.

## The design
Probes already carried the kernel's counts of repeated packets, for `status`. The planner now reads them (`planner/lossy.go`).

- **A node is lossy if it loses an eighth of its packets with each other zone, while those lose four times less between them.** A sound node loses packets with only one zone, so this tells the ends apart, for a node or a whole zone.
- That must hold in each of three spans, which cover 4.5 s. All of a zone's lossy nodes then go in one epoch. Weaker evidence decides which end of a cut is blamed.
- **Its shards are taken over, and not handed off.** It keeps no third copies either, since it could not keep up.
- A read that is under way leaves a cache node once that is out of service. Bytes that trickled had kept cold reads waiting for 11.4 and 12.5 s.
- A watcher whose own counts show it lossy leaves the planning to another.

| Step, with 30% lost each way | Longest call, s | Sound nodes taken out |
| --- | --- | --- |
| Before | 25.8 | 3 |
| Relief by the counts, with handoffs | 7.0, 10.4 | 0 |
| Takeovers in place of handoffs | 5.0, 5.0 | 0 |

The first row had 6 MB/s of writes, and the others 3 to 4. In the second, 141 of one node's 171 handoffs were given up, in three rounds, and each was then a takeover.

## Wrong guesses
- **We took 10% for more than a full link loses.** Under BBR, sound nodes on full links reached 16% with both other zones for a moment. Hence the control, and a sixth for a node with more to carry.
- **We then asked for too much.** With a control eight times cleaner, or twice the threshold wherever commits were late, a loss of 20% was found after 7 to 12 s, and writes took 11 to 17 s.
- **We trusted the probes' samples.** Each covers the time since its peer was last drawn, so cuts of 1 s looked like 5 s of loss, and relieved a sound node. Each probe now reads the counts of all twelve peers.
- **We expected `TCP_THIN_LINEAR_TIMEOUTS` and a longest timeout of 1 s to shorten the stalls.** The longest calls were 10.4, 5.0 and 9.5 s with them, and 7.0, 5.0 and 6.9 s without. They were not kept.

## What is left
A call can wait for the verdict and then for the old lease, which is 5 s and 3 s. Workers inside the zone have no better way out: their small writes took up to 3.7 s, and those of 1 MiB up to 18 s.
With only two zones in service there is no control, and so no verdict.

## As it stands
With 20% lost under CUBIC the longest calls took 7.7 and 8.4 s, and with 40% under BBR, in the planner's own zone, 7.1 s. Those were writes of 1 MiB, and no read took over 4 s. After the verdict, calls were as quick as before.
In two minutes on saturated links, with a crash, no sound node was taken out. The most that one lost in all three spans was 8%.
