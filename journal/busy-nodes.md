# A busy node is not a dead one, nor a far one

## The problem
Under 4,056 clients, full nodes stayed full for minutes, and sound ones were declared down ([V208](bugs/V208-nine-nodes-carry-all-heartbeats.md)). Each rule of a client took a slow answer for a fault or for distance, and sent more.
On separate machines, one full owner got 280 direct heartbeats, 220 polls, 50 requests for the table and 50 pings a second, beside 195 look-ups.

## What was chosen, and what was not

**Contacts go by size and by the crowd.** Six nodes of 8 cores then carry all of 4,056 clients, as they do by day, so a growth moves none. Sixty nodes of 2 cores share them among 21.
To spread them over all nodes was passed over by arithmetic: each relay sends each node ten batches a second, which makes 36,000 a second among 60 nodes in place of 3,600.
Contacts that follow the measured load were not built, since a crowd would move together. A client already turns to its second contact if that answers sooner.

**A node says which answers have waited.** The reassurance after a second could not serve for that, since it also makes a client slower to notice a dead connection.
A flag in the routing table was passed over, since a busy farm would have it set all night, and its offices would never count as far.

**A busy node gets twice the time.** With three nodes on one shared core, a watcher's poll took up to 0.8 s, since the turnstile counts reads and not their cost. Smaller rounds were not tried: they would starve the clients of a node that other work fills.
So polls still share the scheduler with clients' work, and a full tunnel is beyond our reach. [The budget](../docs/internals/overload.md#the-10-s) has no room for more patience.

## Measurements
Six nodes shared one core, and 960 Go clients on three others began at once. Each made 8 calls a second on 200 files, beside 120 changes a second in all. Other work kept the machine at a load of about 100, so the runs differ widely.
The builds alternated. The later one (988ec1f6) also has other changes, and ours were not timed one by one. A run lasted about 30 s, and the nodes counted the requests.

| run | build | calls done | of those, over 1 s | longest | requests for tables | direct heartbeats | parcels | listings |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | b1b30244 | 338,000 | 6,900 | 6.7 s | 52,000 | 8,600 | 38,000 | 14,000 |
| | after | 361,000 | 2,300 | 3.5 s | 4,500 | under 3,000 | 36,000 | 13,000 |
| 2 | b1b30244 | 22,000 | 14,300 | 19.9 s | 93,000 | 21,000 | 52,000 | 32,000 |
| | after | 146,000 | 27,600 | 12.9 s | 11,000 | under 3,000 | 34,000 | 17,000 |
| 3 | b1b30244 | 178,000 | 20,000 | 13.2 s | 128,000 | 16,000 | 41,000 | 23,000 |
| | after | 318,000 | 1,100 | 3.8 s | 9,100 | under 3,000 | 37,000 | 13,000 |

No answer was wrong. With 640 clients and a node stopped for 20 s, the longest call took 7.9 s. Clients of 0.6.0 ran against new nodes, and new clients against nodes of 0.6.0, once each and without a wrong answer or a failure.

## Wrong guesses
- We expected heartbeats to be the bulk. A profile had a quarter of a node's time in listings that no program had asked for, and a tenth in giving their leases back. The clients thought that they were far away.
- The first step only let 250 clients at a time go round their relays. That would still have been as many direct heartbeats as the full owner had got.
- The gap between requests for the table at first grew by 0.5 ms for each client. With 600 clients they were still a quarter of all calls.
- A node counted as busy only once clients had queued. A node that was stopped for 2.3 s while the crowd was connecting was then declared down in one run of three, so such a wave now counts too.

## Open
A call still waits at the turnstile for as long as the node is overloaded, and so does a confirmation from a client that polls the owner. Growth on cores that are already full ([V9](bugs/V9-growth-under-a-crowd.md)) was not run again.
