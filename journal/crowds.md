# Serving a crowd without losing the nodes

## The problem
In 0.3.0, 5,000 cold clients for each core of a node made sound nodes be declared down, and three runs of four had not recovered after half a minute.
Go's scheduler has no priorities, so a heartbeat waited behind every handshake that had arrived before it. Clients then gave up after 3 s, dialled again, and opened more connections to look for a detour.

## Options
- **A fixed pace of accepts** was tried first, and served 5,000 in 7.5 and 9.2 s. It lost because a node's own connections wait in the same kernel queue, the rate suits only one processor, and it does nothing about calls.
- **A port of their own for nodes** was not built. It changes every firewall, and its sockets would still share one poller with the clients'.
- **Refusing handshakes** was not built. A refusal costs both ends a connection, and the unlucky wait longest.
- **A turnstile** was kept. A round lets in 64 reads and 8 handshakes for each processor. The next begins once a byte sent through a pipe has come out of the network poller, which shows that everything before it has been noticed.
  It needs no estimate of the machine's speed. A waiting handshake gets a zero byte each second, so its client keeps its place.

## Measurements
`shoal bench crowd`, with 1,700 clients and three nodes that share one core of a busy Xeon. That stands for 5,100 for each core. Each row is one run, and has the changes above it.

| | all have a tile | nodes down in that step |
| --- | --- | --- |
| before | 21.4 s | yes |
| the turnstile | 11.6 s | none, but several in the listing that followed |
| slower refreshes of the table, and no detour round a crowded node; a repeated look at the poller | over 10 s; the run was cut short | none |
| TLS resumed; checked certificates remembered; a node counts as crowded for 3 s after its last zero byte | 6.5 s | none in any step |

On a quiet EPYC, with four nodes of one core each, 5,000 clients were served in 6.8 and 6.0 s, and no node was declared down.

## What failed
- **10,000 clients on those nodes had not finished after 75 s, and two nodes were declared down.** The likely cause is descriptors, which was not confirmed: 10,000 clients need 20,000, and our machines allow a process no more.
  Waiting handshakes could hold those that are kept for nodes. They are now refused instead. That run has not been repeated.
  With 3,400 clients on the shared core, the whole benchmark had not ended after 150 s, and nodes were declared down from about a minute in. Other work had that machine at a load of over 100.
- In both runs of 5,000, one node was put on probation because clients found it slow. A node now reports that clients have queued, and is not blamed for that.
- We took the pipe for proof that the process had caught up. But the runtime also polls every 10 ms while it is busy, so costly calls piled up behind the turnstile. A slow look is now repeated, up to four times.

## Twice the crowd
2,500 clients on four nodes that share one core stand for 10,000 for each core, and fit the limit on descriptors. Connecting was never the trouble. Once calls waited 3 s at the turnstile, three things went wrong.

- Pings waited there too, so clients dropped their connections and dialled again. The node now sends a pong for a call that waits, and the client then asks for no tables and sends it no heartbeats.
- A change's deadline passed while it waited, and so did each new one. The answer to a request for a deadline now goes round the turnstile.
- The turnstile counted reads, and a listing's work came after its read. A round now waits until the last one's calls have begun.

The longest waits are in seconds, on a busy Xeon. The changes were measured together.

| | connect and read | create | list | nodes |
| --- | --- | --- | --- | --- |
| before, two runs | 12, 12 | 15, 17 | 80, 7 | all four down; one on probation |
| after, three runs | 8, 13, 17 | 3, 10, 6 | 3, 6, 4 | all in service |
| 4,000 clients | 31 | 22 | 30 | none down, and one on probation for stalling |

On the quiet EPYC, 5,000 clients on four nodes of half a core each took 14, 6 and 12 s, and all nodes stayed in service.

With 4,000 on the Xeon, reassurances at first took a fifth of the core and fell due together, and a node was declared down in one run of two. They now come at random times, up to 4 s apart.

## Open
A full handshake cost a node about 0.75 ms, and 60% of its time in the crowd. One connection for each client and node would save most of the second handshake, and half the descriptors.
