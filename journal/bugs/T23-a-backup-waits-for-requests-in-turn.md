# T23: a backup or a clone waits for requests that go in turn

Found by the simulator's seed 10665. **It is open.**

## How it shows

The seed fails with "the calls on snapshots did not end" under 3 of 11 schedules. They took 80 to 112 s in the runs that passed, and the limit is two minutes. Nothing is lost, and no answer is wrong.

## Cause

Nothing hangs. The seed has one shard, runs of 4 KiB where the product's have 4 MiB, and 16 KiB of cache for metadata. Its store takes 100 ms on average, and lists three keys a page.
With every request logged, the backup of schedule 5 went as follows.

| Step | Time | What it waited for |
| --- | --- | --- |
| The flush | 76 s, of which 53 s came after the last fault | Merges read cold blocks nearly one at a time, at 10 to 17 GETs a second. A change beside it waited for 85 s, and in sampled runs such a change was a clone. |
| The inventory | 65 s | It listed the shard twice, which took over 600 pages in turn. Only 175 objects were needed. |

With the product's runs, and a thousand keys in a page, the same shard would take a few requests. So by this reasoning it takes a shard about a thousand times as large to show it. That was not tried.

## What was tried

The simulator can begin a backup after it has begun to count the two minutes, and we took that for the cause. Without such backups 2 schedules of 12 still failed, so the simulator was left as it was.

A listing that has every wanted object is no longer repeated, which halves the inventory's pages. The seed then passed 4 runs of 4, which is too few to tell. A wrong size would show when the object is checked.
The other half needs a merge that loads its newer levels, and the blocks that tombstones may hide, ahead of time.

## A change can wait too

Seed 302425 has the same tiny runs, and an overlay that is full at 10 KB. While half of all requests got SlowDown, a call took 10.1 to 12.7 s in 5 of 19 runs.
In sampled stacks the changes waited for room in the overlay, and the checkpoint for its merge's PUTs. In the first run, calls went on about every 3.4 s, and the late one was a rename that lasted for three such waits.
So the writers are being slowed to the checkpoints' pace, as they should be, but that pace is low.

A merge that fetches its newer levels four runs ahead was tried, and not kept. Seed 302425 failed in 2 of 6 runs with it, with waits of up to 17 s, and in none of 6 without. Seed 10665 passed all twelve.

## Tests

`simulation.TestABackupOfAShardWithColdTinyRunsEndsInTime` and `TestCheckpointsOfTinyRunsKeepUpThroughSlowDowns` run on request.

Seed 77190 once ended with "the calls on snapshots did not end", in a sweep of 200 after the changes to small files. Its trace shows a backup that was still at one shard, with runs of 4 KiB and pages of three keys.
In 32 repeats with the backup's steps timed, none failed, but 27 took 33 to 111 s of the two minutes. The flushes that we looked at took a few seconds at most. The time went on the inventory and the copy, with about 1,000 pages listed in turn.
The slowest two did both twice, since a pinned run had vanished. So it is this bug's second step, and needs no test of its own.
