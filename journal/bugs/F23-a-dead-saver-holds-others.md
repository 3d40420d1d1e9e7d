# F23: a dead worker with `--save-on-close` held others for 10 s or more

**Open** only for the fourth second.

**Found by** a tester, a model.

**How it showed.** A mount with `--save-on-close` was frozen while it wrote 16 files. Another worker's appends to those waited for 9.8 s, and for up to 17 s if a node was drained 7 s into the wait. With 0.4.0 they waited for 2.9 s.

**Cause.** The fix of [F2](F2-a-detour-outlasts-a-write-lease.md) lets a lease for unsaved writes last 10 s. Each new owner starts that time afresh, even after a clean handoff.

**Fix.** The long term was meant for a worker that lives, so the worker now has to show that. Once a renewal is a quarter of a second late, it sends a **plea** twice a second through a node of each zone, which passes it to the owner.
The lease lasts 4 s from the last renewal or 3 s from the last plea, and at most 10 s from the last renewal.

At first it lasted 3 s from the renewal, and a look waited for 3.0 s. A tester, a model, then lost writes in 18 of 160 frames to a cut of 2.4 s. Release 0.4.0 promised both a wait of 3 s and no loss in a cut of under 3 s, and kept only the first.
No design keeps both, since a worker needs time to be heard after its cut has ended. A loss is worse than a wait, so it gets one more second. The tester's script then lost nothing in 160 frames, with cuts of 2.4 s and again of 2.95 s.

To see that, take two runs in which a worker falls silent just as another looks at its file. In one it is dead, and in the other it is cut off for a moment less than 3 s. A message takes time, so after 3 s the owner has heard the same in both.
If it answers the look then, the second run loses writes. If it waits, the first holds a caller for over 3 s.

Pleas go over new connections. After a cut of 2 s, TCP can wait for another second before it repeats a packet on an old one, and that had cost 0.4.0 its leases. A new connection is tried four times a second.

| Passed over | Why |
| --- | --- |
| Have a handoff carry the time that has passed | It removes only the wait past 10 s |
| Have the owner go by the nodes' list of who is present | That list can be 24 s old |

**Cost.** A dead worker holds others for a second longer than in 0.4.0. One that is cut off from every node for over 3 s can lose its unsaved writes. In a failover, each such worker opens three connections, and sends up to six small messages a second for each late lease.
A mount of 0.4.0 cannot plead, so it keeps the 10 s, as every mount does until the upgrade is finalized.

**Tests.** `fsclient.TestADeadWorkerWithUnsavedWritesHoldsOthersOnlyBriefly` was the marked test, and now allows 5 s in place of 6. `TestAnUnsavedWriteOutlastsACutOfThreeSeconds` needs the extra second. `TestAnUnsavedWriteOutlastsTheSearchForADetour` needs the pleas.
`TestADeadWorkerWithUnsavedWritesHoldsOthersForOneLease` is marked as expected to fail.
