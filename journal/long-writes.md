# Long writes as chains

Since 0.7.0 only `copy_file_range` and the Go client make chains. Those of `write` [gave wrong counts](bugs/F212-a-long-write-lands-more-than-it-reports.md), and the block size that fed them [broke programs](bugs/F204-an-empty-files-block-size.md).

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
  A successor of release 0.5.0 does not know those receipts. A tester, a model, saw it write the later pieces again, over another worker's writes, in 6 of 8 remounts.
  So a mount that has heard of the finalized level moves its credential to where 0.5.0 does not look, and begins no chain before that. 0.5.0 then refuses to take over, and the mount goes on.
  To finish all chains before a planned restart would not have covered a crash. The price is a dead mount, with errors but no loss, where 0.5.0 is the only successor left. That takes systemd replacing a keeper with it, or a remount to it that meets a crash or the finalizing itself.
- **`copy_file_range`** reads up to eight pieces, writes them as a chain, and answers with their count.
- **`cp`** writes by an empty file's `st_blksize`, which is now 8 MiB. Python buffers a new file by that size too.

## A count that is too small

The kernel counts only the requests that it has sent, and takes each from the caller's memory when its turn comes. If one never comes, its piece has landed all the same. At first we documented that, but 0.5.0 had no such exception.

| What ends the call early | Before | Now |
| --- | --- | --- |
| Part of the buffer cannot be read from the start. | No chain began, since the mount could not read it either. | The same. A chain also lies in one mapping, since the mount's read passes over protection keys. |
| A signal is handled. | The kernel goes on with the call. | The same |
| The file behind the buffer is truncated. | 8 MiB landed, and 3 were reported. | Only private memory of no file is written ahead. |
| Another thread unmaps or protects the buffer. | 8 MiB landed, and 3 were reported. | Only a process with one thread is written ahead. |
| The writer is killed, and another process has its descriptor, as in `{ dd; echo; } >file`. | The offset could be 7 MiB short of what had landed. | The writer must have opened the file itself, and have no child. |
| The mount is stopped. | 8 MiB landed, and 2 were reported. | The mount begins no more chains, and waits up to 3 s for the rest of their calls. |

No reply can count more than its request, and to take the bytes back would undo what others have read. So the mount does not begin a chain that somebody else could cut short.
`cp`, `dd of=`, and a plain Python script keep their chains, and so do `copy_file_range` and the Go client, whose counts are our own.

A program with threads has 0.5.0's way again. One Python process wrote 64 MiB in calls of 8 MiB, first alone and then with an idle thread, in five rounds on one cluster. Three nodes had their journals in memory, and shared three cores of a busy machine with it.

| Median and range, MiB/s | Alone, with chains | With a thread |
| --- | --- | --- |
| Flat | 123 (121 to 135) | 113 (96 to 119) |
| Zoned | 94 (68 to 105) | 77 (69 to 83) |

Those cores were full, so the loss is larger where there are more. On the quiet machine below, `cp` made 207 MiB/s with chains, and lone writes of 1 MiB made 118.

Two kinds of case remain. A call that a fault leaves in doubt, as when both processes of its mount are killed, has up to 8 MiB in doubt and not one. And `/proc` does not show memory that is shared with a process that is no child, or a descriptor that was passed to one.

## Where a large write's time goes
Each process noted the time at each step, with three nodes on four cores of a busy machine and journals in memory. One write of 1 MiB took 4.7 to 5.2 ms.

| Step | µs |
| --- | --- |
| The kernel copies it to the mount | 450 |
| The mount's checksum and ticket | 250 |
| To the owner: each end works for 850, and they overlap | 1,250 |
| The owner's checksum and record, on cold caches | 300 |
| To the replicas | 1,300 to 1,900 |
| Checksums and stamps | 350 |
| Into the page cache | 600 |
| Back | 250 |

We had guessed that the disk was the limit. On a quiet machine of 32 cores it is not: the write took 6.6 ms with the disk, and 5.0 in memory. Three bare copies of 1 MiB took 1.2 to 1.4 ms there in old blocks, and 2.1 to 4.2 in a growing file with its proof.
So no one step is worth much, and only overlap helps.

## Trials
Clusters of six nodes took turns on that quiet machine. `cp` is of 1 GiB from memory, in MiB/s, and MooseFS gave 408, 434 and 434. All of these have chains.

| Trial | A lone 1 MiB, MiB/s | A lone 400 KB | `cp` | With `--save-on-close` | What became of it |
| --- | --- | --- | --- | --- | --- |
| None | 144 | 75 | 217, 222, 220 | 357, 347 | |
| No file is filled ahead from writes of 256 KiB | 143 | 65 | 235, 236, 246 | 397, 368 | Kept from 768 KiB. The first `cp` wrote 3.6 times its bytes, not 4.8 |
| That, with the owner's payloads from a ring | 142 | 67 | | | This is the most that a pool could gain, so none was built |
| That, with requests leaving in 64 KiB | 142 | 64 | | | No gain |
| That, with the owner's own volume first | 145 | | | | No gain |
| That, with journals in memory | 194 | | 317 | 623 | |

`O_DIRECT` was no faster than the page cache in bare trials of three copies, on either machine.

A flush costs a node 7 ms of CPU for each MiB that was written in large pieces, and 12 ms in pieces of 8 KiB. Reading its records through pooled buffers, eight to a goroutine, saved 15% of the latter and nothing of the former.
That is 3% of a small write's whole cost, for a second way to assemble a chunk, so it was not kept. A pack's memory is shared with the caches, and so was not pooled.

## All together
Six nodes ran on that quiet machine, in three rounds of new clusters. MooseFS's `cp` was disturbed in two of them, so its figures are those above and 411.

| MiB/s | This code | With strides | 0.5.0 |
| --- | --- | --- | --- |
| `cp` | 177, 250, 207 | 263, 255, 231 | |
| `cp` with `--save-on-close` | 429, 363, 358 | 381, 367, 339 | |
| Lone writes of 1 MiB | 110, 155, 118 | 102, 150, 130 | 103, 158, 146 |

**Both goals are missed:** `cp` has 0.49 of MooseFS's speed, and 0.86 with the option, against 0.7 and 1. Strides start the disk on each part of a large write while the next is copied. They gained in one row and lost in another, so they were left out.
A chain of 8 MiB also waits 4 ms for the kernel to copy requests that are already written, 3 ms for `cp` to read, and about 5 ms to fill its pipeline. Answering each request as its own piece is saved would hide part of that, but pieces would then outlive the request that began them.

## Counting a long write's pieces

With five shapes, the test that each piece is made once failed 8 runs of 8 on a starved machine, with up to six round trips too many. We blamed a flush, and then pieces that were refused out of turn, but a count of those was zero.
A trace of the requests showed the cause. The test's files were called `frame0` to `frame4`, so the mount took them for a sequence and kept looking for the next. They now have letters for names.
