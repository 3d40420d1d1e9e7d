# Segments: commit, takeover and admission

## The problem
A shard's log must commit in two zones with one round trip, change owner without moving data, and survive the schedules
by which a model broke the protocol whenever one rule was left out. Only the figures at the end were measured. The
alternatives named here were weighed by reasoning, and not built.

## Start records and checkpoints are marks
They take no position. Interleaving them with the records would have needed a second numbering, and a rule to keep the
start record from being trimmed. Instead a segment has a numbered *mark*, of which a replica keeps only the latest. Each
repeats the start record: where the segment begins, and which earlier segments hold untrimmed records. A replica takes a
mark only once it has the records that the mark stands on. So trimming cannot remove a start, a start is never copied,
and a new owner finds the whole log in one seal answer without walking back through predecessors.

## A handoff carries no lease promise
Clients' leases run to the end of the old owner's, so a takeover of a freshly continued segment must wait that out. The
first plan passed the promise along in the handoff. It is not needed. If the new start record committed, two of its
replicas took it after the old owner stopped, and promised a whole term from then. If it did not, the old segment is
still unclosed, and is sealed too. Copies made by a takeover ask for no promise, so failed takeovers do not add waiting.

## Keeping the configuration small
A takeover that finds a sealed segment without a start record reports it void, even while it waits for another segment,
and the planner drops it [while that takeover is the newest](bugs/J2-late-void-report.md). A cap on the number of segments was the alternative, and would have blocked the takeover that
mends things. A segment reported as started is never void: if no replica shows its start, two disks have lost data, and
the shard waits and says so. It never falls back to an older state.

A repair copy counts only in the boot that found it complete, and for the request that asked for it. Otherwise an old
report, or a node back with an old disk, could let the last good copies go.

## A replica that lags
The owner keeps up to 32 MiB of committed records a log for it (2 MiB once the node keeps 128 MiB), and none once it has
been silent for a second. Past that the replica fetches from the others, by the same code as repair. Having the owner
read and push would have put the slow replica's load on the node that serves.

Four batches may be in flight between two nodes, or eight small ones. They can overtake each other, so each batch names the one before it and
waits for it briefly. Allowing one batch in flight for each segment is simpler, but would make a second writer to a shard
wait for up to two round trips.

## Admission
News of a volume's fill is up to a heartbeat old, and dozens of owners share it. Exact credits would need the replica to
track and reclaim each grant. Instead each owner may have in flight half the reserve divided by the number of owners,
so together they overshoot by at most that half plus one change each, and the rest stays for the records that empty the
volume. From half full, bytes cost time, more steeply as room runs out; at the capacity, changes wait. No gate looks at a
change's size, which makes the queue first come, first served. Changes up to 16 KiB are paced apart, and [share a full volume](bugs/J10-small-writes-stop-frames.md) with the large ones.

Each owner at first had an equal share of the room, so two programs on one owner went half as fast as one on another, and
the test of fairness failed 4 runs in 12. An owner's share now follows how many of its large changes wait, and 30 runs in 30
passed. With 16 writers, 6 simulated nodes and 3 bucket requests a second, the fastest wrote 2 to 7 times as much as the
slowest (median 3.0 in 8 runs), against 3 to 7 (median 5.2) before, at the same total. The longest write took 6 to 26 s, against 6 to 15 s.
Letting a waiting change reserve its turn on all three volumes made no difference.

The bound is weak for a volume so small that one 1 MiB change from each owner exceeds half its reserve: under about
32 MiB with six owners, or 1 GiB with sixty. That could wedge a volume for good, as a test showed: the records of a flush
queue behind the changes that it refused. Tightening the owners' side would not be enough, since a slow third replica can
be sent more than its window. So a volume now takes records that are not yet committed even past its limit, by its
reserve and 2 MiB for each owner, or [as far as its disk has room](bugs/J1-records-jam-the-journal.md). The price is that a journal too small for its owners can briefly outgrow its size.

## Evidence
Twelve scripted schedules each pass with their rule and fail without it. The random test (kills, restarts of all nodes,
cuts, slow disks, one rolled-back disk, late configurations and reports) passed 1,200 seeds:
`go test ./internal/server/journal -run RandomFaults -seeds 1200`. A seed fixes the faults, but not the order of goroutines.
In virtual time, 200 shards are taken over and replayed within 3.3 s of their owner being cut off.

`go test -bench Commit ./internal/server/journal`: three journals in one process, loopback TLS and one real disk, on a 32-core
AMD EPYC virtual machine shared with other work. The first run was at a load of 17, the other three at 31 to 39.

| payload, writers | median commit, first run | the other runs | MB/s, all runs |
| --- | --- | --- | --- |
| 200 B, 1 | 417 µs | 504-759 µs | |
| 7.5 KB, 1 | 494 µs | 685-847 µs | 8-15 |
| 7.5 KB, 64 | 3.1 ms | 4.1-6.5 ms | 64-150 |
| 64 KiB, 16 | 2.9 ms | 3.1-3.3 ms | 278-346 |
| 1 MiB, 1 | 2.3 ms | 2.5-2.8 ms | 325-424 |
| 1 MiB, 8 | 9.4 ms | 9.0-12.1 ms | 637-893 |

A lone sync took about 190 µs of the 7.5 KB commit. With 64 writers, 96% of the bytes allocated were the wire's buffers.

## Known gaps
- If a last record is damaged on the only answering replica that has it, one takeover fails and finds that out. The next
  treats the replica as restarted without the record, so it waits for the third, which may have committed it. If that one
  is declared lost, the record is dropped although it may have been acknowledged: two of its copies have then failed.
- With two of a segment's volumes lost, the shard waits for ever. There is no way yet for an operator to accept the loss.

## Details as of 0.6.0

A record is committed once two zones have synced it. The owner's lease comes from the same replicas: each append or
heartbeat that two zones accept extends it to 3 s from when it was sent. Heartbeats and their answers carry 10 KiB while records are on their way, and a replica whose disk has hung for 3 s
answers none, so a node that could take no record counts as cut off. The owner checks the lease after it reads and
before it replies, and never gives a client a lease that outlasts its own. Writes are safe with any clock. Leased reads
assume that `CLOCK_BOOTTIME` keeps counting through a pause, at a rate within 3% of other machines'.

**Takeover.** When an owner has been silent for 1.75 s, or its machine refuses a connection, the new one seals every unclosed segment, copies the records that are not known
to be committed, commits its start record, replays the record headers since the last checkpoint, and waits out
the longest lease that a replica has promised. A digest in the checkpoint lets it serve before it has read any run. Clients keep their cached data, and fetch attributes again.
A takeover also replaces a segment whose commits wait for a replica that is far behind. An owner that outlives both other replicas hands its log to its own, which then [vouches alone](living-owner.md).
