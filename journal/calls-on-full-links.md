# Calls on full links

## The problem

A resize may stall a call for 10 s. On thin links, with no fault, [a scale-in](bugs/V6-a-scale-in-stalls-reads.md) stalled reads for up to 25 s, and [a burst](bugs/V7-a-burst-stalls-writes.md) stalled writes for up to 22 s.

Each figure below is one run of the tester's case, with all processes on six cores of a busy machine, and links shaped by `tc`. From the second step on, the disks were in memory, since other work shared the real one.

## Reads in a scale-in

| Step | Longest read | The drain | Received by the nodes that stay |
| --- | --- | --- | --- |
| Before | 11.1 s | over 30 s | 2,866 MiB in 45 s |
| All of the list below but the last point | 8.7 s | 19 s | 2,216 MiB in 45 s |
| The same, with disks in memory | 4.7 s | 18 s | 1,616 MiB in 35 s |

- **A slow call is not a failed one.** Time does not count against a fetch or a read while its connection is in the middle of a large reply, and bytes are coming (`wire.Backlog`).
  Any bytes at all from the node would have been simpler. But a node that cannot reach the bucket still answers other reads, and its reader must give up on it. A link with room is hardly ever caught within a reply.
  In virtual time this alone took a slow fetch from 3.3 copies to one, and a read of 5 s from 23 s to under 6.
- **A reader is more patient with an owner.** A cache node would only ask the same owner, and for four times the bytes.
- **A client's fetch from an old replica passes the flushes' fetches,** and if it takes 0.5 s the node counts as congested. Before, only late commits did that, and a load of reads has few.
- **A drain that is due runs 16 flushes at once, or four while calls are late.** It had no limit but memory, so fifty connections could share a link with the few that carry calls.
- **Leavers flush ahead once they are a third of the cluster.** A node that stays sends each inherited byte twice, to the successor and to the bucket. So with one leaver for two that stay, both ways load a link alike.
- **Only two large PUTs are hedged at once,** as with GETs. Counting showed 110 hedges for 300 frames.

Three leavers of twelve do not flush ahead. With 48 readers their drain took 20 s, and the longest read 7.2 s. Nine leavers on fast links took 8.4 s.

## Writes in a burst

| Step | Longest write while shrinking | p99 |
| --- | --- | --- |
| Before | 11.8 s, with eight still waiting | 9.3 s |
| The above, and [no false verdicts](bugs/V8-a-busy-file-takes-nodes-out.md) | 11.4 s | 8.0 s |
| New files avoid a node at which writes queue | 10.1 s and 9.7 s | 4.6 s, twice |
| The three points below | 5.8 s | 3.4 s |

We first took the folder's allowance of two files a second for the cause, and meant to spread at random. But a fixed number of jobs is a closed system, and it gathers at its slowest node however evenly it is dealt.
So each node tells those that it answers how long its oldest large write has waited, and a new file goes where that is under half as long.

- **A birth waits longer for the shard that was drawn.** After 1 s it fell back to its folder's shard, which was the very queue that it was to avoid.
- **No write is passed for over 2 s.** In virtual time, turns by client held a write for 15 s in a queue of 4 s.
- **Flushes rise smoothly.** At 40% of the journal they jumped from one for a quarter of the time to two without a rest, and took two thirds of the link.

Links here had TCP's BBR. Beside a PUT, an older connection of the same node fell to about 0.7 MB/s, probably since its window is sized by the round trip of an empty queue. Choosing another algorithm for Shoal's sockets was not tried.
