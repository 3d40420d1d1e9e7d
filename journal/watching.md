# Hearing that a frame has arrived

A tester, a model, rendered 48 frames on three mounts. inotify saw the 16 of its own mount, since FUSE has no way to pass on others' changes. The goal was a watcher that never misses the final state, reports a close within 1 s, and does not slow the writers.

## Why it holds no leases

The plan was to hold ordinary leases on the folders, and to list one again after each revocation. That needs no new message. We read the code with that in mind, and did not build it, for these reasons.

| What leases would have done | Why |
| --- | --- |
| They would not have told of a close. | A close clears `Closer` in the inode's row. No reply shows that field, and the record revokes nothing, so that the rename which follows can be answered early. |
| They would not have told of a file that is written in place. | That revokes only the file's own keys, so each file needs a lease. |
| A paused watcher would have stopped each writer for 3 s. | A change waits for the holders of its leases. A watcher in a terminal is paused by one key. |
| A running one would have slowed them too. | A change that revokes is never [answered early](early-answers.md). |
| A busy folder would have been polled whole. | A key that keeps changing gets no lease, and a listing has no way to say what is new. |

A ring of each shard's latest changes, with no state for each watcher, was the second idea. But a show's folders lie on all shards, so each watcher would get all of the cluster's changes, and a vendor would need a filter anyway.

A test of a frozen watcher failed one run in eleven, with a writer that waited out a lease. The watch itself took none, but the walk that resolves its path at the start was the ordinary one. That walk now takes none either.

## What was built

An owner keeps a set of inodes for each watcher, in memory only. When a record becomes visible, it notes which of those inodes and which names in them the record wrote. That goes by rows and not by operations, so it covers transactions, clones and any later kind of change. With no watcher on the shard it costs one comparison.
The watcher has one long poll on each shard, which takes nothing. It then takes the notes, with the present state of each, and reports how that differs from its model. It adds an inode before it reads it, so whatever a reading misses is noted.

- **Nothing is handed over or logged.** Each reply has a random token that the next request must repeat. A new owner, a lost reply, a repeated request, 30 s of silence and 65,536 notes all look the same, and have one cure: the watcher adds that shard's inodes again and compares. We first thought of a counter in place of the token, but a late copy of the first request could then clear the notes unseen.
- **Notes are made when a record shows, not when it is logged.** Otherwise a watcher would have to wait for all pending records, and some other client's frozen lease would delay it by 3 s.
- **The owner reads the rows raw.** An ordinary read of a file with an early record waits for it, and turns early answers off for 30 ms. A watcher needs no such care, since it hears again when the record shows.
- **The watch is of a path.** The folders above the top are followed too, each for one name. So a shot that is moved away gives removals, and a render folder that is made again is found.
- **A shard is asked at most ten times a second,** so a file that is written in 5,000 pieces gives a few events.

Our first version went on reporting the known files of a folder that the user could no longer read. A test found that. Reporting them as removed would make a mirror delete them, so the model now stands still below such a folder, and is read again when it opens.

A `close` is only as good as the writer's word. That can [end with its process](bugs/F52-a-close-that-nobody-tells-of.md). At first it covered [only one writer](bugs/F51-a-close-while-another-worker-writes.md).

## Confirming the way

A folder's contents, its mode and its name can be on three shards. So [an answer can be newer](bugs/E203-a-watcher-shows-names-behind-a-closed-folder.md) than what is known of the way to it.

| Option | Verdict |
| --- | --- |
| Delay the reports by a fixed time | A pause or a failover outlasts any delay. Not built. |
| Hold the reports, and undo the model if a way proves closed | Each kind of event would need its inverse. Not built. |
| Look each folder on the way up | It needs no new field, but costs two calls for each folder, and a first reading has 50,000. Not built. |
| Ask the ancestors' shards for their notes | A change can be acknowledged while its shard still has it as an intent or an early record, and so has no note yet. This is what happens with a node of 0.6.0. |
| **Hold the answers, and name the folders on the way in the next request to each of their shards** | Chosen. The owner waits for intents and early records on just those modes and names. |

Whatever closes a way counts at once, and whatever would show something waits. A held name that has gone again is never shown, since it may have come and gone behind a folder that is open again.
The folders on a way are confirmed side by side and not in one step. So one that is closed and opened again within those few round trips can go unseen, with a name that lasted only as long.
Every way begins on the root's shard, so a watcher asks a shard for confirmations at most 20 times a second, except before `ready`.

## Has the writer finished?

Each mend of that answer had bred another bug, so its cases now stand in one table, at the top of `internal/server/namespace/writers.go`. [F51](bugs/F51-a-close-while-another-worker-writes.md), [F52](bugs/F52-a-close-that-nobody-tells-of.md) and [E204](bugs/E204-a-close-comes-early-or-never.md) have the options.
`namespace.TestAFileIsFinishedJustWhenItsWritersAre` runs 1,000 seeded histories of writes, lost answers, late closes and deaths against it. No file may count as finished while it is being written, and each must once all has come to rest. It fails without either of two rules. It stands in for the owner's judgement of silence, which the watcher's own tests cover.

## Why a killed job's frame gets `close`

Commits 0b8cfda4 and f3110b63 withheld it. The mount looked at the fate of the process that had made the last write, as that closed the file. The word of the close then left a mark in the inode, which the next writer dropped.
To go by the last process to close was wrong both ways: a parent that holds a killed job's output closes last, and a killed helper may only have inherited the descriptor. The kernel names a process by a lock owner, which it reuses at once, so a second close also had to be by the same thread.

A tester, a model, then found seven failures on real mounts.

| Case | What the watcher heard |
| --- | --- |
| 1. A process on the writer's mount has the file open for writing, never writes, and is killed last. | A whole frame got no `close`, in 5 runs of 5. |
| 2. A job is killed, and another mount at once rewrites the file in place. | A whole frame got no `close`, in 4 of 5, since the mark came after the new writer. |
| 3. A child that has only inherited the descriptor is killed, after a restart of the mount. | A whole frame got no `close`, in 2 of 2. |
| 4. The writer is killed, and another process on its mount closes later. | Half a frame got `close`, in 5 of 5. |
| 5. A second thread has closed a duplicate before the job is killed. | Half a frame got `close`. |
| 6. The job is killed after a restart of the mount, and its parent closes last. | Half a frame got `close`, in 2 of 2. |
| 7. A second worker empties the file and closes it. | An open frame got `close`. This one comes from the list of writers, and was F51. |

A reader added a shell script that is killed between two commands. A mount cannot know which process is the job, and a missing `close` stalls whoever waits for it. So we deleted the trick, with its fields in the request, the draft and the handle. A `close` now means what it does in inotify.
Publishing and the salvage never read that mark, so [their rules](unclosed-files.md) for killed writers are as they were.
`mount.TestAFileIsFinishedThoughAnIdleOpenerIsKilled`, `TestAKilledJobsFileIsFinishedLikeAnyOther` and `TestAFileIsFinishedThoughAHelperIsKilledAfterARestart` are the first three cases.

## Figures

Three jobs on two mounts wrote 1,217 frames of about 1 MB in 150 s, beside one recursive watcher. The cluster grew from three nodes to six, lost one and shrank again. All shared three cores of a machine whose load was 100 to 200, and this is one run.
Each frame had one `close`, and none came before its writer's. The median came 57 ms after it, the p99 113 ms and the last 230 ms. No writer stalled at the crash, so that node probably owned none of these files. A failover adds its 3 s to a watcher as it does to a writer.

One folder then had 500,000 files, and one mount added small ones back to back. The machine's load was over 200.

| What | Figure |
| --- | --- |
| Until `ready`, and the watcher's memory | It took 9.3 s and 290 MB, and 410 MB after a comparison. |
| A `close`, in six bursts of 300 files | The median took 70 to 90 ms, and the slowest 170 ms. |
| A file's cost to its writer: before, beside a watcher, and beside a stopped one | It took 3.4 to 4.3, 3.3 to 3.8 and 3.3 to 4.2 ms. A second run gave 5.2 to 5.7, 5.2 to 6.2 and 3.7 to 5.8. Once the watcher had ended both runs gave 2.2 to 3.0, so the noise hides anything under a third. |
| The slowest `close` after all nodes had restarted, with the inodes added again in any order | It took 8.5 s, since the folder waited among its files. |
| The same, with folders and open files first | It took 1.2 s, which is the listing. The writer took 8 and 15 ms a file while the rest were compared, on the same three cores. |

So in a folder of this size a handoff still passes the goal of 1 s. Carrying the watches in a handoff, as leases are carried, would spare both the delay and the comparison.
