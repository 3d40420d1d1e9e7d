# When an unlinked file goes

## The problem
The soak moves a shard about every 11 s. After ten minutes its bucket held 8.5 GB for 0.6 GB of files: all that had ever been written.
An unlinked file stays for two minutes after a client last said that it had it open, and each new owner counted those from its own start.

## Options
| option | why not |
| --- | --- |
| Carry the times in a handoff | A takeover carries nothing, and the soak has one on most shards each minute. |
| After a takeover, wait only for clients' next report | A client that is cut off just then would lose its file early. |
| Use the calendar's time in the log | An outage would count against clients who could not report, and clocks jump. |
| **A clock in the log** (kept) | |

Only the last was built. While a shard has orphans, its owner logs every 10 s how long it has listened since the last such mark. A report
that names an orphan is logged too, once between two marks. A move loses at most 10 s of the count, and never a report.

A report must not wait for the bucket, or it would race the purge when the bucket comes back. So where it cannot read
whether an inode is an orphan, it writes that down regardless.

## It was half of the leak
The bucket still grew by 0.5 GB a minute. A new owner waited 30 to 60 s to compact, and 60 to 120 s to look for objects that
earlier ones had left. Both now fall due at a random time from its start, so a shard does them as often however much it moves.

Clients' saved answers have the same shape, with 11 minutes. They were left: there is one for each slot of each client, however long they stay.

## A day for silent clients
A worker that was cut off for 170 s got ESTALE on a texture that had been republished meanwhile. Keeping every removed file for a day would
keep a day of deleted frames, so the owner must know what a silent client may have open, though opening takes no message.

| option | why not |
| --- | --- |
| Keep all that was born before some client fell silent | One dead worker pins nearly every deletion |
| Report each open within a second or two | A message for each task and shard, and files opened from the cache in the cut's first 3 s are still missed |
| Log every client's open files | Up to a record for each report, estimated at 40,000 a second for 4,000 workers |
| **Go by the leases** (kept) | |

Only the last was built. A client can open a file without a message only under a lease, and the lease table already moves with a handoff. It
now also notes the files that reports name, and the holders of a file as it is removed or as they miss its revocation. A holder whose term has
ended keeps its place in those sets.

The first design took every holder whose lease had run out for silent. But an idle client lets its leases run out too, and would have pinned all that it had ever
read. So a client polls for as long as it has any file open, and says when it stops.

An orphan with a silent user goes back into the queue every two minutes, with up to eight such clients' ids in the log. Counting those
rounds gives the day without a calendar.

What is left: a takeover loses the table. A client that is silent from before the takeover is then known only for orphans that already name it in the log.
Closing that needs the third option.

## Reports filled the journal
A report was logged without admission, even for inodes that did not exist, and 20 large ones wedged a shard. It now records only what is or may be an orphan,
and waits for credit. While a report cannot be recorded the orphans' clock stands still, or a full journal would cost living clients their files.

## Details as of 0.6.0

**Open files.** An unlinked inode stays readable until two minutes after the last client said that it had it open, so `open` needs no
message. Those minutes are counted in the log, and only while the shard is served. Its contacts tell one node that a client is there, and that node tells the rest (`proto/lease/attendance.go`).
If one falls silent instead, the unlinked files that it may have open stay for a day, within a bound on space (`proto/lease/absence.go`). A new owner after a takeover does not know
which those are, so it keeps all that were made before the silence (`proto/lease/untold.go`). The bucket has a list of the clients, in case every node restarts meanwhile.

A pack is deleted once no chunk is in it. While a shard's dead bytes are over an eighth of its live ones, it rewrites its
emptiest packs. It puts that off while a journal is over 65%, or while its node is busy flushing. For a minute after a deletion, it spares packs that are under ten minutes old.
An unlinked file's bytes
count as live until it is purged. A new owner deletes what earlier owners left behind.

A removed file is purged about two minutes after it was last open. If it has had names on other shards, it also waits until their removal is in the bucket. If a rename replaced it, it waits until the new file is there. It stays for a day if a client that had read it or had it open has fallen silent, as a dead worker has, or cannot get its list of open files through.
Each shard keeps such files up to 16 GiB, or a sixteenth of its live bytes if that is more, counting each as at least 1 MiB. Further ones are purged as usual, unless the client had told that owner that they were open.
After a failover, or with a full table of leases, an owner needs 45 s to learn again what each client has open. For a client that is silent then, or has been
for less than a day, it keeps every removed file that was made before that moment, within half of that space.
