# G7: one silent name server stopped new mounts and stalled restarted ones

**Found by** the stress tester, a model.

**How it showed.** With the first of two name servers silent, a look-up takes 5 s. `shoal mount` gave up after 30 s, and `shoal status --addr` found no node. Where nodes advertised names, an `open` after a crash of the serving process took 10 to 18 s, and with both servers silent it never returned.

**Cause.** Each dial looked its name up inside its own deadline of 3 s, and kept no answer. The bucket's client did the same inside 5 s, and so did tunnels and the probe of `shoal node lost`, which then took a node that ran for one that did not listen.

**Fix.** `hosts.Book` looks names up, one look-up at a time for each, and that outlasts its caller. Every dial asks the book first, and starts its deadline afterwards. If the name has had an answer before, a dial waits 100 ms for the new one, and then uses the old.
A mount keeps the answers in its ledger's note, beside the nodes' addresses. The note is JSON and the keeper does not read it, so keepers and serving processes of 0.5.0 are not affected.

**Tests.** `wire.TestASlowLookUpFailsNoDial`, `wire.TestASlowLookUpFailsOnlyATunnelsFirstUse`, `admin.TestACommandFindsTheNodesThoughLookUpsAreSlow`, `bucket.TestAStoreIsReachedThoughLookUpsAreSlow` and `mount.TestASuccessorNeedsNoNameServer`, each seen to fail without its part of the fix. The package `hosts` tests the book itself.

**Cost.** While name servers are slow, a dial waits up to 100 ms more, and may try a name's former address once. The note is brought up to date each second, so a successor looks up again a name that was first resolved just before a crash. With every name server silent, a command that is given names waits for the resolver's own timeout.

**Passed over.** A longer deadline would slow every failover, and three silent servers outlast any. A time to live needs a resolver that shows it, and Go's does not. Without the wait of 100 ms, the first dial after each move of a name would go to the old address, also with sound servers.
