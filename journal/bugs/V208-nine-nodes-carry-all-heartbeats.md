# V208: nine nodes carried all heartbeats, and overload fed on itself

**Fixed, but for the wait of a crowd that asks for more than the cores can do.** Found by a tester on 95 machines, a model.

**How it showed.** With 4,056 clients those were nodes of two cores. They stayed full for four minutes, clients sent five times as much, and calls took 47 s. A crowd that began at once got three sound nodes declared down.

| Cause | Fix |
| --- | --- |
| Contacts were picked by a hash, whatever their size. | Nodes report their processors. Contacts are each zone's largest, and as many as give 100 clients a processor. |
| A late parcel was given up after 0.9 s, and went to both contacts. Its heartbeats then fell out of step, and made parcels of their own. | A client has one parcel on its way, and waits 2 s for it. After a late one it sends only on its beat, and to one contact. |
| An owner that was late for the relays, or whose leases had grown short, got each client's heartbeat directly. | A crowd goes round its relays only if those are late themselves, and then in turns. |
| Each look-up began a poll at the owner, and each slow call asked for the table three times a second. | Neither happens while calls queue at that node. A crowd also spaces out its requests for tables, and its retries. |
| A client that started in a crowd took the cluster for far away, and listed whole folders on a guess. | A node marks the answers that have waited their turn, and those are not timed. |
| A busy node had no more time to answer than an idle one. | It has 3.5 s in place of 1.75 s. |

[The journal of this work](../busy-nodes.md) has the measurements, and what was passed over.

**Cost.** The failover of a busy machine that hangs or loses its power takes 1.75 s longer, and its clients may hear of it up to 2 s later. In a crowd, the leases on a node that no relay reaches run out, and are asked for again.
An answer that has waited carries one more frame header. Clients of 0.6.0 keep their old contacts and habits.

**Tests.** Those in `lease/parcel_test.go` and `route/contacts_test.go`, `TestAClientLearnsWhichAnswersHaveWaitedTheirTurn`, `TestAClientThatStartsInACrowdIsNotTakenForAFarOne`, `TestABusyNodeIsNotTakenForDeadWithinALeaseTerm`,
`TestABusyNodeIsCutOffOnlyAfterALongerSilence` and `TestNodesSizesGoWithTheNextEpochAndMakeNone`. Each failed with its rule left out. No test covers the tables, pings and direct heartbeats that a client leaves out for a node's marks.

**A cost that was won back.** On separate machines, light tasks of Go clients then took 263 ms to start, against 181 in 0.6.0, with twice the look-ups and three times the listings. Nodes got no direct heartbeats at all, where they had had 389 a second.
Those had been the ones that resume a link's leases after idleness, and by way of a parcel each shard met a miss first. Such a heartbeat now needs no turn. `TestAHolderInACrowdResumesItsLeasesAtOnce` fails without that.
