# V223: scattered cold reads made every node go through the whole tree, each minute

**Found by** us, in [a run with 4,056 clients](../resizing-under-4000-clients.md) on separate machines.

**How it showed.** Calls stalled for 4 to 7 s on six steady nodes, and for 12 and 15 s in two growths. We first blamed starved machines, and then the loading of hot lists. But the stalls were exactly a minute apart, whatever the cluster was doing.

**Cause.** Two cold reads of small files below one folder start a prefetch of up to 64 MiB, and a folder may have one each minute. Reads that are scattered over a large tree always qualify near its top, and 64 MiB is 130,000 files of 512 bytes. So all owners together went through all 2.4 million files, and asked the caches about each. [V201](V201-joining-nodes-fetch-every-small-file.md) had charged only what was then fetched. A file costs about 40 µs even if it is cached, 512 such jobs ran at once, and Go shared the processors evenly between them and the calls.

**Fix.** A node is charged for each file before it goes through it: 4,096 a second, and 8,192 at once. And while clients queue at its turnstile, it starts no prefetch of files, takes none from others, and its loading of hot lists stands still.

The charge alone was not enough. It still let every node of 2 cores spend a fifth of them for five seconds, and the slowest then held calls for 8 to 14 s in five growths of six.

**Cost.** A cold job with over 8,192 small files on one node gets the rest of them at 4,096 a second, or by its own misses. A node on which clients always queue never loads its hot lists.

**Tests.** `shard.TestTwoColdReadsDoNotMakeANodeGoThroughAWholeTreeAtOnce`, `cache.TestAPrefetchGivesWayToQueuedClients` and `cache.TestLoadingWaitsWhileClientsQueue`. Each fails without its rule. The simulator has no turnstile, so no test covers the line that ties the node's turnstile to its cache.
