# A write that needed both cold metadata and its turn in a filling journal could wait for ever

**Found by** the simulator, in seed 1100279, about once in ten runs of it. The fix for [jammed journals](J1-records-jam-the-journal.md) had made it.

**How it showed.** With no fault in force, writes of 70 to 170 KB to one file waited 10 to 40 s, while smaller ones took 3 ms.

**Cause.** An edit gave its room in the journal back before it loaded metadata, and let the metadata go before it waited for room. Above half full, each admission puts off the next, so after the load it always had to wait. If a small cache dropped the blocks meanwhile, it began again. It ended only when a flush emptied the journal.

**Fix.** An edit that has had to wait for room a second time keeps that room while it loads, for up to 1 s. A slower load gives it back as before, so an outage of the bucket holds up no other shard for longer.

**Test.** `shard.TestAWriteThatIsBothColdAndPacedEnds`.

**Cost.** Such an edit can keep its share of the journal's window unused for 1 s. If every load takes longer than that, and the cache drops the blocks in every wait, it still depends on the journal emptying.

**What failed, or was passed over.** The first suspects were a flush that had lost its turn, leaked credit and the server's budget for requests. A log line for any wait of over 4 s in admission showed nothing, since each wait was short. A dump of the goroutines showed the second wait for room.
Keeping the blocks instead would hold up cold reads for as long as the journal is full. Letting an edit that was once admitted append without asking again would let thousands land at once after an outage, which is the jam again.

**Seen once since.** Seed 1193 had two large writes of 10.5 s, with the same small cache and journal, and a bucket of up to 200 ms. Eight more runs of it passed. Loads of over 1 s, as above, would explain it, but that was not traced.
