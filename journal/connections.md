# Connections among 20,000 clients and 300 nodes

## The problem
300 nodes had 137,500 connections just after growing, and were not balanced in 80 s. Every client also greeted every joiner twice, which would be 11 million handshakes in 10 s.
Later, 3,800 clients went through 12 -> 300 -> 12 on separate machines, 200 to a machine of four cores. Calls waited up to 130 s for a connection, and 59 sound nodes were declared down.

## Between nodes
We guessed that handoffs and probes left connections behind. Counting the first method of each connection in the simulator showed otherwise.

- **Each new cache node asked every other for its history.** That made 10,389 of the 14,600 connections between nodes in a growth to 120. It now asks the first twelve.
- **When a watcher stalled for a second, every node of its zone began to watch,** and so connected to all. That load made more nodes late. Five now begin, and their number doubles each second.

The simulator has no limit on processors, and balanced 300 nodes in under 20 s, of which 15 were a wait for greetings. So the planner was not the limit.

On a quiet EPYC of 32 cores, in one run with no clients, no node was down or on probation. Usage was measured 6 s after the growth.

| | balanced after | connections | MB/s | cores |
| --- | --- | --- | --- | --- |
| 12 -> 120 | 5 s | 8,100 | 6.6 | 2.03 |
| 120 -> 300 | 5 s | 23,500 | 16 | 5.3 |

## Clients
- **Connecting only for calls** was not built. At 60 nodes a greeting keeps handshakes out of the calls, and it is how a joiner proves that workers can reach it.
- **A sample with a fixed number of pairs** was built first (f45f2338). On separate machines each client still greeted 66 joiners, which filled its machine for 20 s, and spared its calls only a fifth of their handshakes.
- **A sample that falls with the square** was kept. It has all nodes up to 2^18 pairs, and ends at 128 clients for each node. The price is that a replica outside the circle may have no connection for an early answer.

These are the connections that one machine makes in `TestALargeFarmDoesNotConnectEveryWorkerToEveryNode`, where 40 workers stand for 20,000 and the cluster grows from 12 to 60.

| | before | after |
| --- | --- | --- |
| a worker, in the growth | 96 | 7 |
| a node, in the growth | 79 | 65, and 79 if it grows to 300 |
| a node, when the watchers stall for 1.3 s | 34 | 8 |

A connection is closed once no call has gone to its node for two to four minutes. All the lanes to a node stay while one is in use, so an idle replica keeps its connections for records.

## A client that is short of processors
Two remedies fed on themselves. A slow handshake looked like a broken way, so the client took a detour, which costs two more handshakes, and a third every 2 s. Its complaints also put sound nodes on probation.
And a relay that seemed late turned one heartbeat into one for each node.

Now a process's handshakes take turns, and their time-outs wait with them. Greetings have a pace, and open a second connection only within the zone. A detour needs a quick new connection to another node as its control.
Four heartbeats a second may go past the relays. There are a third as many relays, since each sends every node ten batches a second.

These changes were measured only together, with one run each of `shoal bench render-night`. All clients shared one core of a busy Xeon, and the nodes four.

| | tasks done in 50 s | longest call |
| --- | --- | --- |
| 200 clients, 12 -> 60 nodes, 3 tasks a second: before | 15, and no more in 95 s | never returned |
| after | all | 0.39 s |
| 300 clients, 12 -> 90, 5 a second, which fills the core: after | all | 3.8 s |

A turn first covered the TCP connection too. Dials to a lost zone would then have held up all others, so it now begins after that. A node that accepts and hangs still holds one for 250 ms.

## Details as of 0.6.0

Each client needs two file descriptors on each of the first twelve nodes, and on any other that it uses.
