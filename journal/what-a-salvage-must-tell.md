# What a salvage must tell, and to whom

## The problem
A [salvage](salvage.md) gives up changes that were acknowledged. That is accepted, if nobody is then told that all is well. Five bugs stayed open in 0.3.0, and in each
something reported success on evidence that it did not have.

| Bug | Who was misled | What was missing |
| --- | --- | --- |
| [O15](bugs/O15-republished-file-vanishes.md) | Every reader of a name that had been replaced | Nothing tied the rename to the new file's bytes, or to the old file |
| [O49](bugs/O49-fsync-succeeds-after-a-salvage.md) | A job, by its `close` and its rename | Only the last writer's `close` asked, and a rename said nothing of the writes before it |
| [O67](bugs/O67-an-open-removed-file-gives-old-bytes.md) | A job that reads on | The inode did not say when a write had been undone |
| [O64](bugs/O64-a-salvage-overlooks-old-nodes.md) | The operator, by a salvage | Silence in the bucket was taken for the end of all nodes |
| [O59](bugs/O59-a-resumed-check-uses-old-results.md) | The operator, by a check | A kept result had no date |

The last two cannot be known, so the commands now say what they do not know, and ask the operator. The first three need one fact: has this file lost what it had at this version?

## One question, answered exactly
A salvage leaps over the positions that it has lost. It now stores that range, and in each file that it cuts back, the oldest write that it undid.
A version is lost if it lies in such a range, or at or after that write. A file that has been written since the last salvage never counts as short, since a job that runs again must be able to mend it.

| Passed over | Why |
| --- | --- |
| Refuse any version from before a salvage, as a descriptor's writes do | A descriptor ends with its job. A rename would fail for good, for files that were flushed and are whole |
| Compare with the inode's stored version | Every later change of the inode raises that to the salvage's position. Write, `chmod`, rename is a common order, and the `chmod` would hide the loss |
| Have the salvage mark each short file | It would have to read every shard's notes to be safe, and one shard that cannot be read would hide a loss |

## Publication notes
The record that renames a file over another also writes a note on the name's shard, with both inodes and the new file's version. So every state that has the rename has the note.
The version travels in the vote of the file's shard, and then in the decision, so the rename gains no message and no commit. A rename to a free name writes nothing.

While the note stands, the replaced file is not purged. The salvage lists the names whose new files fall short. The repair undoes such renames from the newest, and its usual rounds then mend the link counts.

**When a note may go.** The first design asked the new file's shard only how far its log is trimmed. Reading the flush policy showed a cycle: a flush leaves out removed files, so they hold
the trim back until they are purged, and their purge would wait for the trim. Each file that is replaced before its flush would have been uploaded after four and a half minutes, for nothing.
So the shard answers for each file, and makes a checkpoint if it is packed but not yet trimmed. Nobody asks until a note is two minutes old, since the old file could not go sooner.

A salvage's own checkpoint needs no journal, so it looks like a flush of everything. A shard therefore calls no file stored from the loss of the nodes until the repair.

**What the first version missed.** Disaster seed 5,000,295 gave a name back to a version from before the salvage's time. A salvage leaves files without a name out of that time, and makes them unreadable where they have lost a write.
A replaced file has no name, and may be about to get one. So each file that the repair may go back to now counts as named (`fsck.TestAFileThatWillGetItsNameBackCountsAsNamed`). The test of all 81 placements had passed, since it did not look at the time.

**Costs.** They were reasoned, and not measured.

- A replacing rename writes one more key. A shard that has notes drops them in one more record every 10 s.
- A replaced file stays until its successor is flushed. With the default `--flush-after` that is up to half a minute longer.
- A chain of replacements unwinds one link at a time. If a name is replaced more than about six times within two minutes, some versions in the middle are uploaded before they are purged. Dropping all of a name's older notes at once would avoid that, and needs an index by name.
- A purge passes over at most 4,096 files that must stay. With a long `--flush-after` and more replaced files than that on one shard, its other purges wait for the flush too.

| Passed over | Why |
| --- | --- |
| Keep the note with the old file | Its shard's checkpoint can be from before the rename, while the name's has it |
| Flush the new file before the rename | It puts the bucket into the main job's commonest call |
| Give the name back in the salvage | The name's shard may need no salvage, and go on serving. The repair would have to do it for those, and there would be two ways. So between the salvage and the repair the name leads to the short file, which is listed |
| Notes for renames to free names | There is no older file to go back to, and every frame would pay. Such a frame can be short, like one that is written under its final name |

## A purge that asked only the last name
A tester once lost a flushed, hard-linked file in a salvage, and could not repeat it. Working out where a note would fail showed a way. A program links a file into a backup folder, renames the new
version over it, and removes the backup. The purge waited only for the shard of the last name. The first name's shard could still go back to before the rename, and then led to nothing.
A test did that at the first try. An inode now remembers [all](bugs/X1-a-purge-forgets-a-files-oldest-names.md) the other shards on which it has lost a name, and its purge waits for each.

## Who waits in `close`
Making every `close` wait for a lease would stop each child that closes what it has inherited. So a mount keeps, for each file that is open for writing, the lock owners of those who have written or truncated it.
The kernel names those even for a caller that the mount cannot see. It names none for `fallocate` or for the write-back of a mapping, and then every closer counts. The same holds for files that were open when the serving process was replaced.
Keeping the owners in the ledger was planned. It would only spare some children a wait in an outage after a restart, and a predecessor of 0.3.0 would leave no such records anyway.

A process sees no result from the closes of its exit or its `exec`, so those do not wait. The old test for an exit read `/proc/PID/stat`. Linux takes the lock of an `exec` for that, and the `exec` holds it
while it closes files, so the mount and the process would have waited for each other. That was found by reading, and would have become common once any closer can count. `/proc/PID/status` takes no such lock, and in both cases shows a process with no program text.

The Go client has no lease on a file that others keep changing. It counts the owner's answer to its last write as one, for a lease's term from when it sent that. So a `close` that follows its writes sends nothing.

## The rename after the `close`
The likeliest order of all is that the last write and the `close` succeed, the journals go, and the rename waits for the salvage. So a client remembers the version of its last write to each file until that is in the bucket, and sends it with each rename or link.
A check in the client before it sends the rename was passed over: it succeeds under the lease, and the rename then outlasts the salvage.
A client knows the file behind a name from its own create or open, from its cache, or from what the kernel holds. A wrong guess is harmless, since the owner ignores another file's version.

The first version had [several holes](bugs/O70-a-restarted-mount-publishes-a-short-file.md). [Other clients are refused too](bugs/O71-a-forgotten-write-is-published.md), once the shard knows of the loss. If an earlier rename puts a short file in another's place, it is a change like any other from after the salvage.

## The checks
`fsck.TestARepublishedNameKeepsAWholeVersionAfterEveryOrderOfCheckpoints` places the name, the old file, the new file and its first name on three shards in all 81 ways, so one order of flushes meets every order of those parts.
The disaster seeds from 5,000,000 on add publishers and readers that hold files open. They demand one whole version after each repair, no older than the bounds allow; a refusal of just the short files' late renames; and EIO from just the listed files' old descriptors.
They do not judge how close the bounds are, and the earlier seeds keep their course.

Seed 5,000,263 was the judge's fault. An interrupted attempt had listed removed files, as one does that cannot search every shard, and the attempt that finished had not. The judge added both lists up. It now goes by each shard's last attempt, as it did for the bounds.
