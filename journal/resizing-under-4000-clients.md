# Resizing under 4,000 clients

## The questions

One machine has no room for 4,000 clients beside 60 nodes: with 800 the load fills its own cores, and a stall cannot be told from a busy machine. A tester, a model, found on 95 machines that 0.6.0 stalled calls for 41 s in a growth
([V201](bugs/V201-joining-nodes-fetch-every-small-file.md)) and for 10 s in a shrink by signal ([V202](bugs/V202-a-shrink-by-signal-stalls-calls.md)). Both have had fixes since, which were tried only in small.

1. With 4,000 clients on millions of files, how long is the longest call in a growth from 6 to 60 nodes, in a shrink by signal and in one by command? What does it wait for?
2. Is a sound node declared down? What happens when small nodes carry the clients' heartbeats ([V208](bugs/V208-nine-nodes-carry-all-heartbeats.md))?
3. Do a shrink's stages and waves, and a growth's waves, gain anything by themselves?
4. Do full journals drain under readers at half of their rate without readers ([V207](bugs/V207-readers-stop-the-flush-of-full-journals.md))?
5. On the same machines, what does a resize cost whole render tasks, beside 9fe1c195, and where does their time go?

The smallest layout that answers the first four is the tester's: a machine for each node, so that a node can be paused or lose power alone, and 24 machines of load. The fifth needs more machines of load, which are borrowed only for it.

The fifth is answered in [the fifth table](where-the-time-goes.md#the-fifth-table-the-limits-round).

## The method

There were 94 virtual machines: six day nodes of 8 cores, 54 night nodes of which three had 4 or 8 cores and the rest 2, ten stores, and 24 machines of load. Those ran 4,032 Go clients and 24 mounts on 2.4 million files of 512 bytes.
The load and its checker were the tester's. Each client keeps using 800 files at 8 calls a second, each process changes a file or a name about once a second, and whoever holds a changed file looks again within 10 ms. That makes 50,000 calls a second.
All processes of a machine share a table of the newest version that any has seen, so the checker needs no common clock, and cannot see what only another machine knows. Lists of hot chunks were in the bucket from each cluster's second growth on.

The tunnel between the machines takes about as much of a busy machine's processors as Shoal does. At any time the hosts withheld 40 to 60% from three to five machines, and not always from the same ones. We replaced about 30 in all, and never had a run without one.

**Once its clients are warm, that load asks almost nothing of the nodes,** and every resize of b1b30244 then kept all calls within 1.2 s. So we made 15% of the calls go to a new file. All later runs have that.

## What stalled calls

Each figure is the longest call of one resize, in seconds.

| Code | Clients | Growing | SIGTERM to 54 | Drain by command |
| --- | --- | --- | --- | --- |
| b1b30244 | still cold | **15.5, 11.7** | 2.2, **13.9** | |
| b1b30244 | warm | 0.8, 0.9, 0.8, 0.9 | 0.6 | 1.1, 0.7, 0.8 |
| A prefetch is charged for each file | 15% misses | **10.9, 12.4, 8.2,** 2.5, **8.3, 14.2** | **8.4,** 0.8, 3.0 | 0.8, 1.8, 0.8 |
| It also gives way, and a slow node gets less ([V208](bugs/V208-nine-nodes-carry-all-heartbeats.md)) | 15% misses | 2.7, 1.8, 1.1, 1.2, 0.5 | **5.5** | 1.1, 0.8, 0.9 |
| fe0f9728, which has the rest of that fix, and no waves in a shrink | 15% misses | 3.7, 0.8, 0.6, 0.8, 0.7, 1.2 | 3.2, 2.4, 0.6 | 0.5, 0.6, 0.5 |

The two changes of the fourth row were not run apart. Its 5.5 s was on a machine of load that lost half of its processors. An owner that was paused for 20 s in a growth cost 6.5 s there.

In the last row the first growth began while clients were still starting, and seven night nodes had 4 or 8 cores. A pause of 20 s in a growth cost 3.6 s, and a day node's loss of power 2.2 s.
No other node was declared down. Two night nodes that lost half of their processors were taken out of service, 12 times in all. That run made 44 million calls and then read every file back. **In all runs, of 209 million calls, none failed or was stale.**

- **Our first guess was starved machines,** and replacing them changed nothing. The second was the loading of hot lists, but a node loaded only 500 tiny files. The stalls were a minute apart, on six nodes too, and that led to [V223](bugs/V223-cold-reads-make-every-node-go-through-the-tree.md).
- **One slow node made each long stall.** A night node of 2 cores was 35 to 45% busy with its 4,056 clients' connections and tables alone, and the slowest 65%. A prefetch added 20%, and that node's calls then queued at its turnstile.
- **Its clients then made it worse.** As it fell behind, its direct heartbeats rose from none to 1,242 a second, against 60 look-ups.
- **A burst on all night nodes in one drain was our own probe** of the hosts' steal. We nearly traced it as a bug.
- **The shrink by signal was the same fault.** Its long stalls came only while clients were cold or a node was already full. All shards had moved 2 s after the signal.
- **Small nodes as contacts did no harm by themselves** under this load, in one growth on the third row's code. It has a third of the changes with which the tester saw them fail.

## Waves and stages

A trial build could leave out a shrink's waves, or all of its stages. Each cell has one drain of 54 nodes: how long it took, and its longest call, in seconds. Almost nothing was unflushed.

| Code and clients | Preparing, waves and lending | Without the waves | No stages |
| --- | --- | --- | --- |
| b1b30244, warm | 65; 1.1 | 20; 0.7 | 5; 0.8 |
| The third row above | 59; 0.8 | 21; 0.8 | 6; 1.8 |
| The fourth row | 64; 0.8 | 20; 1.1 | 4; 0.9 |

**The waves cost 40 s and shorten no call, so d766d12f deletes them.** This load cannot judge preparing, since it has no textures to go cold, and [thin links](what-a-resize-costs.md#on-thin-links) showed a gain for that.
A growth's waves showed no gain here either: with warm clients, 0.8 and 0.9 s with them, and 0.9 and 0.8 without. They stay for their gain on thin links.

## Full journals under readers

The bucket was held to 12 PUTs a second until night journals of 1 GiB were full, with 14 GB unflushed. Then 54 nodes were drained, and 40 s later the bucket was freed. The code was the fourth row's, and each line is one run.

| | flushed | MB/s | of the rate without readers | the longest read |
| --- | --- | --- | --- | --- |
| No readers | 9.5 GB in 13 s | 730 | | |
| Readers at 2 GB/s, which fills the six links: while journals were full | 9.3 GB in 18 s | 520 | 71% | 3.1 s |
| The same, to the end | 11.6 GB in 42 s | 280 | 38% | 4.3 s, before the fault below |

Once no journal is full, a flush gives way to readers again. Near the end, the host took half of one day node's processors, and its link sank from 330 MB/s to 5. Calls then took up to 19 s, and a sound node was declared down. That is [V224](bugs/V224-a-starved-planner-blames-a-sound-node.md).

## Listing ahead

A client lists a settled folder at its second look-up there. In folders of 1,000 files that was a seventh of a day node's processor time, and each rename then recalls the listing from all those clients. We started all clients within 24 s, once with that guess and once without.

| | the longest call | the mean call in the first 40 s, and after them | day nodes sent |
| --- | --- | --- | --- |
| Without | 0.7 s | 12 ms, 9 ms | 55 MB/s |
| With | 4.5 s | 24 ms, 7 ms | 165 MB/s |

It stays, since a program's start depends on it. A client could weigh a listing against its misses if it knew the folder's size, but that needs a stored count. Some of those listings came from clients that took themselves for far away, which V208's fix has ended.

## What stands in the way of 1 s

- **Every client talks to every node.** In a resize a node answers 150 to 250 requests for the table a second and as many polls, which is more than its look-ups. That does not shrink as nodes are added.
- **One starved client holds a change for its lease's term,** which is 3 s, and readers of that name wait behind the change. With 4,000 clients on shared hosts there is nearly always one.
