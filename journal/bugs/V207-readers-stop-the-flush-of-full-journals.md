# V207: after a shrink, readers all but stopped the flush of full journals

**Fixed** for the cluster's own readers. Found by a tester on 95 machines, a model.

**How it showed.** Four nodes had inherited 24 GB, and flushed 1.5 GB in two minutes while clients read at the links' speed. A small case showed it in one run of two.

**Cause.** A congested node fetched one record at a time for all its flushes, however full its journal was, and readers kept it congested. Also, a link is shared by connections, and each cold read has one of its own.

**Fix.**

- **A flush fetches as it is needed** (`journal/flushturns.go`): 32 at once if changes wait for it, 4 if a drain is due, its data is late or the journal is over 56% full, and otherwise 1.
- **Cold reads give way** to a flush that changes wait for, while the node is congested and the store takes its PUTs (`tier/rightofway.go`). Two chunks' worth run at once, and none waits for over 2 s.

[On separate machines](../resizing-under-4000-clients.md), full journals then drained at 520 MB/s under readers at the links' speed, against 730 without, and no read took over 4.3 s.
The last fifth, once no journal was full, gave way as before. With it the rate was 38% of that without readers. That is one run each, before the bound below.

On one machine, three nodes with links of 200 Mbit/s inherited 476 MiB. Each figure is one run, in MiB/s, and other work shared the three cores.

| Readers of cold files | Before | Only the fetches | Both |
| --- | --- | --- | --- |
| None | | | 66, 76 |
| 18 | 37 | 34 | 42 |
| 36 | 39, 11 | | 40, 39 |
| 48 | 13 | | 22 |

One fetch at a time nearly fills so thin a link, so these say little about the fetches. With 36 readers and more, the longest call took 13 to 21 s both before and after.

**A wrong guess.** The first version always ran 32 fetches. On a thin link that is a queue of many seconds, on the connection that the copies of segments use too, and those are given up after 3 s.
So a node now runs only one more than have ended in about the last second.

**Cost.** A cold read can take 2 s longer while a journal is over 65% full and its node is congested. That includes a flush's own read of a chunk that was partly overwritten.

**What is left.** Other programs' traffic cannot be made to give way. The small case fills the links with downloads under CUBIC, which starve the nodes' connections under BBR. The fix shows no gain there, and nodes are often kept out of service as slow.
Run in turn on a busy machine, nine tenths were flushed after 49, 21 and over 48 s with the fix, and after 50, 37 and over 48 s with it switched off. Earlier, the build before it took 29 and 31 s, the first version over 45 s twice, and this one 52 s.
Eight more runs, two at a time on starved cores, ended in time only once, without the fix. So a loss there is not ruled out.
Packs also fetch side by side, so on a thin link none frees any room until nearly all have their records. Serving the oldest pack first was not tried.

**Tests.** `shard.TestFullJournalsAreFlushedAfterAShrinkThoughTheLinksAreFull`, and those in `journal/flushturns_test.go` and `tier/rightofway_test.go`.
