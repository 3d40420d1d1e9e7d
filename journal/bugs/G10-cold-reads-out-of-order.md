# G10: a cold file was slow unless it was read from front to back

**Found by** a tester, a model.

**How it showed.** A cold file of 128 MiB took five times as long backwards, in strides, or through a mapping in no order.

**Cause.** Read-ahead followed only a forward reader, so each chunk waited for the bucket alone.

**Fix.** Once a read of a file has waited 30 ms, `fsclient.scatter` follows the reads that miss, and has the nodes load chunks. It loads along three equal steps that have crossed two chunks' borders. It loads all of a file of up to 4 GiB, 64 chunks at a time, whose reader has taken 1.5 MiB, on average, from each of an eighth of its chunks. In a file of any size it follows up to 16 streams that take turns on one descriptor, each once it has read 4 MiB. [The journal](../reading-fixes.md) has the figures.

**Tests.** `fsclient.TestAColdFileIsLoadedAheadOfAReaderInAnyOrder` fails without it. `fsclient.TestTilesHaveNoOtherChunkLoaded` fails if any density will do.

`fsclient.TestALargeColdFileIsLoadedForADenseReaderInNoOrder` and `fsclient.TestSmallStreamsThatTakeTurnsInAHugeColdFileAreLoadedAhead` count waits and waste without a cluster.

**Still open.** A larger file that is read in no regular order gets no help. A wrong guess loads at most seven times what was touched, which at that size could push much out of the nodes' caches.
