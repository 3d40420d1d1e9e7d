# Recalling a key from thousands

## The problem
A texture that 4,000 clients hold took 79 ms to republish at the median, and 494 ms at worst, against a goal of 100.
The design's answer was a tree: nodes hold the key under the owner's lease, and lease it on. It had never been built.

A profile of the owner's node, through republishes and the look-ups after them, put 44% of its time in system calls,
13% in the scheduler, and 5% in serving polls and heartbeats. A holder costs the owner about
35 µs for its revocation and confirmation, and 45 µs for its next look-up. So no tuning of the grantor would help much.
Only fewer messages would, or more machines to send them.

## Three designs, all built

**Direct.** The owner answers each holder's poll, and the next poll brings the confirmation.

**Relayed leases** (55de592, removed in 7c30da5). Once a key has enough holders, its owner answers without a lease and says
so. The client then asks a node in its own zone. That node is a `Holder` towards the owner, and opens a table in its own
`Grantor`, under a shard number of its own. Its sub-leases end 400 ms before its lease, and it confirms a revocation only
after its holders. It served look-ups and stats, and passed the simulator's 32 sample seeds, half of them with a threshold of one.
Listings, and handing holders on at a drain, were not built.

**Forwarders** (3ec09ff, kept). Leases stay with the owner. It deals a large round out among other nodes, each of which
tells its share over the polls that those holders have there anyway, and answers with who confirmed. A second call, made at
the same time, asks whom the forwarder cannot reach, so the owner tells those after one round trip. It also tells the share of
a forwarder that is silent for 100 ms, and any holder that has not confirmed to its forwarder in 300 ms.

## Measurements
`go test ./internal/testkit/fanoutbench -bench . -benchtime 5x -holders N`, on a 32-core AMD EPYC virtual machine. Six node
processes have two cores each, and the Go clients share the other twenty, each with its own connections and with leases on
nearly every node. A round renames a file over the one that all hold. Then all look it up at once, and check the answer.
The three designs are builds of one commit with different thresholds: never, or 16.

A run's figure is the median of its five rounds. A cell spans three alternated runs. Times are in ms, and CPU includes the
heartbeats that fell meanwhile.

| holders | design | republish | worst round | CPU of the busiest node | CPU of all nodes | all look it up | a first read |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 100 | direct | 3.6 to 5.2 | 8 | 6 | 8 to 9 | 2.8 to 4.6 | 0.33 to 0.43 |
| | forwarders | 2.8 to 5.1 | 9 | 3 to 4 | 11 to 14 | 2.5 to 6.0 | 0.37 to 0.52 |
| | relayed | 2.4 to 3.3 | 9 | 3 to 4 | 10 to 13 | 1.9 to 2.3 | 0.42 to 0.61 |
| 1,000 | direct | 30 to 31 | 51 | 32 to 36 | 48 to 53 | 32 to 52 | 0.46 to 0.58 |
| | forwarders | 13 to 16 | 24 | 10 to 12 | 43 to 53 | 30 to 45 | 0.41 to 0.57 |
| | relayed | 11 to 12 | 23 | 13 to 14 | 48 to 56 | 12 to 15 | 0.68 to 0.76 |
| 4,000 | direct | 125 to 154 | 237 | 143 to 155 | 315 to 391 | 147 to 173 | 0.50 to 0.80 |
| | forwarders | 52 to 79 | 87 | 44 to 93 | 214 to 320 | 143 to 162 | 0.49 to 0.56 |
| | relayed | 42 to 76 | 107 | 51 to 108 | 204 to 339 | 47 to 98 | 1.0 to 1.3 |
| 10,000 | direct | 238 to 294 | 463 | 349 to 514 | 1,122 to 1,395 | 224 to 361 | 0.40 to 0.60 |
| | forwarders | 133 to 287 | 1,056 | 172 to 372 | 816 to 1,410 | 264 to 346 | 0.43 to 0.67 |
| | relayed | 124 to 432 | 639 | 197 to 441 | 816 to 2,161 | 97 to 520 | 0.56 to 1.8 |

The rows for 1,000 and 4,000 are from an otherwise idle machine, when six nodes still had direct heartbeats. The others
are from a shared one, at a load of 18 to 27 for 100 and 18 to 58 for 10,000, with relayed heartbeats. Trust them less.

A limit of 20,000 open files lets a node take 19,000 clients. At that size, and a load of 50, one run of forwarders
republished in 252 ms (1,076 at worst), and one of relayed leases in 585 (989). The direct run did not finish in its 130 s, at a
load of 110. That is no comparison.

Between republishes, relayed leases cost more heartbeats: a client has one more short lease for each shard, which is
shorter still. CPU in a calm 1.1 s, in ms:

| holders | direct and forwarders, nodes | relayed, nodes | direct and forwarders, clients | relayed, clients |
| --- | --- | --- | --- | --- |
| 1,000 | 788 to 916 | 1,042 to 1,106 | 1,255 to 1,533 | 1,509 to 1,703 |
| 4,000 | 2,011 to 2,200 | 2,204 to 2,532 | 4,031 to 4,606 | 4,215 to 4,975 |

## The choice
Forwarders. On the republish, the two spreading designs cannot be told apart, and both halve it.

Relayed leases win one thing clearly: when every holder looks the key up in the same instant, they are two to three times
as fast. On a farm, a holder looks again when its next task opens the texture, so those look-ups spread over seconds. The price
is paid all the time: 8 to 21% more CPU on calm nodes, by the medians, and a first read that takes up to twice as long. And a node that
dies or drains with relayed leases would hold up writers to those keys for 3 s, where a forwarder costs 100 ms.

A forwarder takes at least 128 holders, so the first is called at 256. At 100 holders there was nothing to gain, and at 1,000
a factor of two. The point between them is arithmetic: 128 holders take two cores about 4 ms, and a forwarder adds a round trip of
about 2 ms between zones.

## What forwarders need for safety
- A forwarder vouches only for holders that have confirmed. Everything else about a lease stays with its owner.
- A holder may now get one revocation twice. The mount's observer takes names off a list and then drops them from the kernel,
  so a second call would find nothing to do, and confirm early. Calls for one key now run in turn. A poll says that its holder does
  this, and a forwarder tells no other.

`TestEachRuleIsNeeded` leaves out each of the two. In the simulator, odd seeds call a forwarder for as few as two holders.

## One message less for mounts
A mount confirmed with a call of its own, beside its next poll. The poll now waits up to 1 ms for the observer, and takes the
confirmation along. With 4,000 observers that return at once (`BenchmarkRevoke/mounts`, three alternated runs), a recall fell from
85 to 94 ms to 48 to 50. How often a real kernel is done within the millisecond was not measured.

## Wrong guesses
- We expected the grantor's one mutex to be the cost of a recall. Splitting it made heartbeats and handoffs
  [three to four times as cheap](read-leases.md#the-grantors-locks), and single runs showed no gain for a recall.
- We expected spreading to divide the time by six. It divides it by about two. At 4,000 holders, the clients' side of a round
  takes 340 to 430 ms of CPU, here on twenty cores, and each node spends a third of a core on heartbeats.
- We expected a tree to need state on its inner nodes. Holders act on a revocation by its keys, whoever sends it.

## Open
- None of this was measured across real machines, or at more than six nodes. With many forwarders, a round waits for the slowest.
- The look-ups after a republish all go to one owner, at 45 µs each.
- Two rounds with forwarders took a second, at 10,000 and 19,000 holders, and were not traced. A later run of 25 rounds at 10,000,
  at a load of 37, took 71 to 265 ms, with a median of 104.
