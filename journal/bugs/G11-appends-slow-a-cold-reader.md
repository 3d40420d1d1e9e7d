# G11: another worker's appends slowed a cold reader

**Found by** a tester, a model.

**How it showed.** A cold file took four to seven times as long while another worker appended 4 KiB now and then.

**Cause.** A file that changes within a second gets no lease. Each read then took its bytes from the owner, with no read-ahead, so each chunk waited for the bucket alone.

**Fix.** A reader in order still asks the owner at each read, but only for the inode. It reads through the caches those chunks that are older than the first version which came without a lease. So it fetches each chunk at most once, and the changing end still comes from the owner. [The journal](../reading-fixes.md) has the figures.

**Tests.** `fsclient.TestAStreamBesideAppendsFetchesItsOldChunksAheadAndOnce` fails without the fix, and also if changed chunks are fetched ahead. `fsclient.TestAStreamWithoutALeaseSeesEachOverwriteOfWhatItHasFetchedAhead` guards the answers.
