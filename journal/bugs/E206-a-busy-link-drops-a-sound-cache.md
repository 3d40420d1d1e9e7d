# E206: a busy thin link makes every mount drop a sound cache

**Found by** a tester, a model, with real TCP through a link of 20 Mbit/s.

**How it showed.** Four workstations read 128 files of 1 MiB at once. All four gave the cache up, and 212 MiB crossed the link.

**Cause.** Each piece had a fixed 30 s, which ran out while it stood in the link's queue. The mounts took that for a failed cache, and added their own requests, with the same 30 s.

**Fix.** `wire.Client.WithIdleTimeout` does not count the time in which large replies are arriving on any of a client's connections. The cache's fetches and a mount's use it. The cache tells a waiting mount to ask again whenever bytes arrive, and not only when a whole piece has, also if the nodes' permission is late meanwhile.

That left twice the bytes crossing at 2 Mbit/s. There one connection stands still for seconds after a loss while the others fill the link, and a call was judged by its own connection alone. A far reader now goes by all of them.

| Link and readers | Least time | Before | After |
| --- | --- | --- | --- |
| 20 Mbit/s, four with 32 files of 1 MiB | 54 s | 89 s and 212 MiB | 57 s and 136 MiB |
| 20 Mbit/s, eight with one file of 24 MiB | 81 s | 244 MiB | 86 s and 204 MiB |
| 2 Mbit/s, eight with two files of 512 KiB | 34 s | 71 s and 16 MiB, with only the first part of the fix | 41 and 43 s, and 9 MiB |

The link's counts include 6% of headers. The first two rows were taken without the second part of the fix.

To pace the wanted pieces by `Inflow` was passed over. In an outage of the bucket, 4 MiB of cold pieces would hold up all that the nodes have cached.

**What is left.** A connection that gets nothing for 3 s is still closed, and its pieces cross again, as happened once in each run at 2 Mbit/s. Mounts without a cache that are under 10 ms away, and share a thin link with each other, also repeat reads: 203 MiB crossed for 128. Neither gives a cache up.

**Test.** `sitecache.TestAQueueOfAMinuteOnTheLinkIsWaitedOut`, with and without a cache. The simulator has no link that connections share, so the second part was checked only with real TCP.
