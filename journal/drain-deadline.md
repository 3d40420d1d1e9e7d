# A drain that has a deadline

## The problem

A tester, a model, sent SIGTERM to nine of twelve nodes with 1,200 MiB unflushed, and took their disks away 30 s later, as a cloud does with spot machines.
In four runs of four no node had drained, and 39 to 54 of 600 frames were lost. The bucket and the links were idle. With `shoal flush` at the signal, the same drain took 13 s.

The drain held itself back. Its flushes get 4 MiB/s for each core of a staying node, so that a [resize](resizing.md) costs programs little. While an owner
waited for that pace, the planner put copies off for 40 s. Reading the code showed three more waits of the kind: a handoff waits up to 20 s for the pace of its
lease holders, a small flush gives way for 40 s in a throttled bucket, and a leaving node pushes its cache for 10 s. None knew that anybody was short of time.

## When to hurry

| Option | Outcome |
| --- | --- |
| Never pace a drain by signal | Every shutdown of a machine would cost what pacing was built to save, even with a few megabytes to flush. Reasoned |
| Pace for a fixed part of the notice | It spends that part even when the backlog can plainly not be met. Reasoned |
| Pace only as much as fits into half of the notice | Kept. Each owner compares the bytes that wait with what its pace would clear by then, and lets the excess go at once |

The second half is slack. Nobody knows how fast the bucket will be, and shards arrive in waves, so the first estimate is too low. Once half of the notice has passed the drain is
*overdue*: nothing is paced, small flushes stop giving way, the planner orders every copy at once and stops sparing epochs, and the cache's push is not waited for.
A drain that outlasts its notice goes on, since the machine may live longer than it was told.

## How the others learn of it

| Option | Outcome |
| --- | --- |
| A field in the configuration | It costs an epoch, and a planner of 0.3.0 drops it at its next write. Reasoned |
| The leaver calls each node's flush, as `shoal flush` does | Owners of 0.3.0 would obey. But 54 leavers would each have every shard flushed, however new its writes. Reasoned |
| The leaver claims that its journal is nearly full | Owners of 0.3.0 would obey that too, and would slow their writers. Reasoned |
| The leaver's journal gives the time left in each answer to a heartbeat | Kept. Every owner that needs the volume hears within 0.3 s. It is a duration, so no two clocks are compared |

An owner of 0.3.0 passes over the field and paces as before. We first let that be, and a tester, a model, lost 12 of 128 files in the middle of an upgrade: three new nodes were still draining at 30 s, since the three that stayed were old.
So the second option is used too, but only towards nodes that may be old. While its volume departs and its notice lasts, a leaver asks each of them to flush every 2 s, since shards reach them in waves. That costs small flushes for
as long as such a drain takes, and only before the upgrade is finalized. With the real 0.3.0 and 768 MiB unflushed, the drain then took 6 s and every file was read back.
A planner of 0.3.0 still orders copies after 10 s in place of 40, since an owner that hurries no longer says that it paces.

## Evidence

On real processes, on four cores of a busy machine, the tester's case drained in 16.6 s, and all 600 frames were read back.
In `shard.TestADrainBySignalKeepsToItsNotice` the drain takes 3 to 4 s, and 42 s without the deadline. With a notice of an hour it still takes 43 s, so the pace is kept
where it can be. With a bucket that takes no pack and a notice of 9 s, copies end the drain in 7 s.

## What stays

The notice cannot make a drain faster than the bucket and the staying nodes' disks. Each step also needs an epoch, so no node drains while the bucket is down.
A drain by `shoal node drain` has no deadline, since whoever gives that command waits for it.
