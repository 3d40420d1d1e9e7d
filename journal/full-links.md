# Reading over a full link

## The problem
On separate machines, 32 threads on one worker read textures of 16 MiB whole. About 500 MB of read-ahead shared a link of 130 MB/s, and single reads took 10 to 16 s.
Read-ahead was bounded only by the cache's size.

A local cluster with `--link-speed 20MB` showed the same. There `shoal warm --zone b` loaded 16 such files, and 16 threads of one mount then read them. The link allows
13.4 s for the reading, and 6.7 s for the warming. Each row is one run.

| | reading | longest read | MiB sent for 256 | MiB across zones | warming |
| --- | --- | --- | --- | --- | --- |
| before | 30.8 s | 12.7 s | 563 | 416 | |
| read-ahead bounded by what has lately arrived | 17.3 s | 4.5 s | 273 | 31 | 16.7 s |
| and the three changes below | 13.5 s | 0.9 s | 256 | 0 | 7.8 s |

## Bounding read-ahead
A client may have 4 MiB on its way, and as much as has arrived in about the last 250 ms. The queue then has that length however many mounts share a link.
A window that follows each fetch's delay was passed over, because a client cannot tell a queue from a wait for the bucket (reasoned).

A small start would cost a cold frame more waits for the bucket. So for what does not fit yet, the client has the nodes load the chunks, which takes none of its link.

## What else a full link broke
These were not timed apart.

- A reader gave a node up once a ping had taken 150 ms, although that node's replies were arriving. It then asked another, so the bytes came twice, and often from another zone. Arriving data now counts as an answer.
- `shoal warm` gave up a node that took 3 s, and had another zone keep the chunk. It now waits sixteen times as long.
- On a full link every large GET was slow, so every one was hedged. At most two such hedges now run at once.

## Not built
A demanded read still waits behind the read-ahead on its connection. A connection of its own would add a handshake for each pair of a client and a node.

## A connection that trickles
At [the studio's peak](the-peak.md), nine reads of one client waited 12 s for one node. A read was never given up while its connection's bytes moved, and the other zones had its chunk all the time.

After 1 s of that, a read now also asks those zones, for what they have cached already (`cache/hedge.go`). The first answer wins. A client cannot tell such a connection from a full link of its own, so hedges have a budget of 32 MiB, and then a sixteenth of what it reads.
In virtual time, four reads of 1 MiB and four tiles behind a node of 200 KiB/s each take just over 1 s, where the last needs 20. It has not run on separate machines.

A chunk that only the slow node has is still waited for. A second node of its zone would fetch it over the same link (reasoned).
