# Long writes as chains

## The problem
`cp` ran at 0.26 of MooseFS's speed. It wrote 1 MiB at a time, and each write crossed to the owner, then to the replicas, and then to their disks, while every other stage was idle.
A longer call gained nothing, since the kernel sends a direct write one request at a time, and the Go client did the same.

## Options
| Option | Verdict |
| --- | --- |
| Pass a payload on as it arrives | [Built, and deleted.](writes-in-pieces.md) It gained 5%. |
| Answer the first requests of a call early, and wait in its last | It breaks promise 1. If a later request fails, the kernel reports the earlier bytes as written (`fuse_direct_io`), and they may have been refused. |
| Send the pieces together, in no order | A reader would see holes, and a refusal would leave one for good. |
| Numbered writes under a write lease | It needs no new message, but costs two more commits for each call, recalls readers, and marks the file as short after a refusal. |
| **A request also writes the next seven, from the caller's memory, as a chain** | Chosen. |

## The design
- **Order.** Each piece names the slot and the number of the ticket before it. The owner refuses it unless that slot's stored answer is a success with that number. The log commits in order, so the file always has a prefix of the pieces.
  The check reads only what is stored already, so it holds through retries, handoffs and takeovers. A refusal is always safe: the chain ends there, and the rest is written as usual.
- **Slots.** A chain keeps its slots until all its pieces are over, or another change could replace an answer that is still needed. It waits only for its first slot, so chains cannot deadlock.
- **One connection,** on which the transport keeps the pieces in order. On several, a slow link would bring them in any order, as it did in [F20](bugs/F20-unsaved-writes-are-sent-twice.md).
- **Resting.** A chain that breaks, or takes 2 s, has met a queue. The client then writes single pieces for ten times as long, so full journals see no more waiting bytes than before.
- **The mount** already made a split write of up to 1 MiB [whole at its first request](whole-calls.md), and only answered the later ones. A chain uses the same record. Appends, vectored calls and callers that it cannot see are written as before.
- **A successor** finds a receipt for each piece at the end of the request's shared buffer. It counts those that were made and withdraws the others, so no piece is made twice.
  A successor of release 0.5.0 does not know those receipts, and writes the later pieces again.
- **`copy_file_range`** reads up to eight pieces, writes them as a chain, and answers with their count.
- **`cp`** writes by an empty file's `st_blksize`, which is now 8 MiB. Python buffers a new file by that size too.
