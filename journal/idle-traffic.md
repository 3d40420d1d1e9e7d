# Idle traffic that does not grow with the cluster

## The problem
In 0.3.0 every node beat to every other with 10 KiB each way. 120 idle nodes sent 400 MB/s, and used 6.4 cores and 52,500 connections. Every client also polled every node.

## Between nodes
A first trial padded one beat in eight and sampled two peers at each beat, which left 27 MB/s. Sampling at random ends with every pair connected, so we chose fixed neighbours.

- Heartbeats go to replicas and six neighbours. Any other peer gets them once a call or a dial to it has been silent for a second. So a link that nobody uses is not tested, and its failure is found about a second after its first use.
- A heartbeat is large while its replica is owed records, and otherwise once in 32.
- Probes go to twelve neighbours, and one in four is large until one is slow. Large probes alone would take 9.6 MB/s among 120.
- The planner lets an owner keep to the replicas that it has, within the slack that balancing allows.
- Nodes connect ahead only to the first twelve, and to those of a handoff.

These were measured together, on loopback, with one run for each row. The second and third also send a heartbeat without a goroutine.

| idle nodes | machine | MB/s | cores | connections |
| --- | --- | --- | --- | --- |
| 120 | five cores of a busy Xeon | 7.9 | 2.2 | 25,900 |
| 120 | 32 cores of a quiet EPYC | 6.5 | 3.35 | 16,200 |
| 300, ten seconds after a growth that had not settled in 80 s | the same | 76 | 14 | 137,500 |

The goal of 2 cores is missed. A profile has a quarter in the scheduler's wake-ups and a third in heartbeats, and no other large cost. Fewer timers, or slower heartbeats for a shard that nobody uses, would be next. [Fewer wake-ups](idle-processes.md) later halved it.
The 300 were healthy at the end, but 15 were not yet active after 80 s, and at least one was on probation for stalling. Their traffic is four times what the smaller cluster predicts, and was not traced.

In the simulator a node sent 57 messages a second among 12, and 61 among 48. `TestIdleTrafficDoesNotGrowWithTheCluster` guards that.

## Clients
Polls did two jobs: they carried revocations, and told each node who had fallen silent.

**Revocations** now go through one of two contacts, by the path that [forwarders](relayed-leases.md) already had. So safety needs no new argument: only the holder's confirmation or the end of its lease settles a revocation.
A client still polls a node for a while after each grant, so a busy one pays no extra hop. A contact that hangs costs 100 ms, and two cost a heartbeat more.

**Presence** could have been sent by each contact to each node, which grows with the cluster. Sending only changes would take a dead contact's clients for present, and so purge their open files.
Instead each node exchanges its list with one registrar every 4 s, and an unchanged sum costs a digest. A list says only who is there, so any failure keeps more files, and never fewer.

An idle client sent 60 messages in 30 s, among 12 nodes and among 48. It still keeps a connection to each node, whose only cost is memory and the kernel's keep-alive.
While clients come and go, the registrar sends each node the whole sum, at 9 bytes a client.

## Details as of 0.6.0

A client always polls two nodes, its **contacts**, and any other only for a while after it has used that. From four nodes up, it sends all its heartbeats to a contact, which passes them on in batches.
Each heartbeat names the contacts, so an owner can have one carry a revocation. A contact keeps no lease and decides nothing. If both fail, the client asks each node directly, and learns there that a revocation waits.


A node sends heartbeats to its logs' replicas, to six neighbours, and to any peer whose connection has gone silent (`server/journal/reach.go`). The planner keeps each owner to a few replicas.
Only the three watchers and the node that sums the clients' attendance talk to every node while idle. If a watcher falls silent, five nodes of its zone stand in, and their number doubles each second until one is heard.
If it lacks the bucket, the next in its zone that has the bucket watches too.
