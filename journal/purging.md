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
