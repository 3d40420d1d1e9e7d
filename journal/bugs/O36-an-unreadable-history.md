# One unreadable object of the history stopped flushes, or a start

**Found by** a tester of the operator's tools, a model, in the fix of [O27](O27-salvage-with-no-lineage.md).

**How it showed.** If the GETs of a life's entry hung, no node that restarted could flush. If an entry with revocations gave 500, a plain `shoal start` failed.

**Cause.** The GET used up the time of the PUT that would have replaced the object. A start read entries that said nothing new.

**Fix.** The GET has half of the time. An entry's name has a hash of its list, so one that only repeats the configuration's is not read. Any other still fails the start, with the advice to delete it.

**Test.** `watermark.TestAnUnreadableHistoryStopsNoFlushAndNoPlainStart`.

**Cost.** None.
