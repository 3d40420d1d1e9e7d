# Changes that wait for a checkpoint

## The problem
About one seed in 200 stalled changes for 10 to 19 s. Most did so while the bucket answered SlowDown, and all had shrunk limits and runs of 4 KiB.
We logged each flush, compaction, checkpoint and request to the bucket in eight such seeds, under `replay.sh`. That showed five causes. All are older than the fault that exposed them.

| cause | what the trace showed | change |
| --- | --- | --- |
| The pacer fell to a few PUTs a second, and stayed just above the floor at which it would have called that futile. | In seed 4235 a PUT to a bucket of 10 ms queued for 7 s, and still did 4 s after the fault. | While an overlay is full, the node's PUTs and background GETs are paced like programs' reads. |
| Only the checkpoint after a flush or a compaction emptied the overlay ([T21](bugs/T21-a-full-overlay-waits-for-a-flush.md)). | A flush took up to 10 s, and a compaction 5 s. | A full overlay is checkpointed beside them. |
| A level passed its runs down one at a time, and waited for each merge's PUTs. | A checkpoint of 16 KB made 57 requests in a row. | All of a level's surplus runs move in one merge, which has up to eight PUTs under way where it had three. |
| A node without a cache disk kept metadata blocks in the queue that any scan of data empties. | In seed 5095 an owner fetched the runs that it had just written, and even `stat` stalled. | They have their own queue, as on a disk. |
| Any SlowDown stopped a GET of one block from bringing its neighbours, though that adds no request. | One run of 4 KiB cost over ten GETs. | Only further requests are left out. |

## What each gave
Each seed ran under three schedules: 4031, 4216, 4235, 5060, 5095, 5236, 200166 and 200195.

| | runs that stalled |
| --- | --- |
| before | 13 of 24 |
| the first three changes, still with three PUTs | 6 of 24, which are all those of 4216 and 5095 |
| and wider GETs | 3 of 4 of seed 5095 |
| and the queue for metadata | 0 of 4 of seed 5095, and 1 of 4 of seed 4216 |
| and eight PUTs | 0 of 6 of seed 4216, whose writes wait for room in the journal |

The first three were not tried apart on the seeds. The pace alone cuts the longest PUT of `tier.TestAHurriedWriteIsNotHeldBackWhenSlowDownsBegin` from 8.7 to 2.1 s, with half of all requests refused.

## Wrong guesses and other options
T21 was thought to be the whole cause, and then the doubling pauses of a repeated PUT. Most of a PUT's time was in the pacer's queue.

Writing the overlay to a run without committing a checkpoint would free it too. But a successor would then replay more than a full overlay, which a handoff could not send.
A checkpoint beside a flush does commit. It trims and deletes nothing, since the flush may still read patches and packs that the state no longer needs.

## What it costs
Under a real limit, a node with a full overlay sends at least ten PUTs a second, where the floor was one. A node without a cache disk may give half of its cache to metadata.
A large merge reserves 80 MiB where it took 40, so two run at once on a node where four did. Changes of metadata go on while a pack's PUT hangs, until the journal is full.

## Cold merges, and a backup's listing
Seed 10665 stalled writes for 15 to 22 s after a short outage of the bucket. Its owner's stacks were sampled once a second, and for over 110 s of the run a merge was fetching cold runs one at a time.
A merge now fetches up to four runs ahead while it takes one after another, and reserves 96 MiB. It also takes one GET for a cold run where it took two.
The GETs of `tier.TestADenseMergeOfColdRunsOverlapsItsRequests` would take 11.1 s in turn. Its whole merge takes 5.4 s with the first change, and 4.1 s with both. The seed stalled in three runs of four at first, in four of nine with the first change, and in none of four with both.

Its backup still did not end. A listing counts only once the bucket has repeated it, and the owner kept adding objects, so the backup listed the shard four times over. It now lists only as far as the newest object that it needs.

The seed's calls on snapshots can still outlast their two minutes, which is [T23](bugs/T23-a-backup-waits-for-requests-in-turn.md). Its one shard has runs of 4 KiB, packs of 24 KB and two keys in a batch, and a clone or a backup waits for it to flush.

## Details as of 0.6.0

Changes wait while the overlay is full. It is then checkpointed beside the flush under way, without trimming or deleting, and the node's PUTs are paced like programs' reads.
