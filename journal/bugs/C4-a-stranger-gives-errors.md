# A stranger at a dead node's address, or a revoked node, gave programs errors

**Found by** the tester of the clients, a model.

**How it showed.** When another cluster's node or a web server took a killed node's port, 18 to 20 of 48 jobs got EACCES or EIO until the failover ended. Revoking a running node's credential gave EACCES for up to 27 changes that span shards.

**Cause.** Two refusals that say nothing of the request passed for its answer: the client's own refusal of a server that could not prove itself, and a peer's refusal of the coordinator.

**Fix.** A server that is no node of this cluster is `Unreachable`, in `wire`, so every caller turns elsewhere. Only a first `Dial` still gives up on it at once, since there it means a wrong address or credential. A successor of a mount's serving process waits on. A coordinator that a peer denies answers `Unreachable`.

**Test.** `route.TestAStrangerAtADeadOwnersAddressGivesNoAnswer`, `TestAStrangerAmongProvenSeedsIsWaitedOut` and `shard.TestAPeersRefusalOfThisNodeIsNoAnswerForItsClient`. `wire.TestClientRefusesStrangers` checks the same three faults as before, and now also that each is `Unreachable`.

**Cost.** None.

**Passed over.** Retrying in the router alone would have left chunk reads and lease polls with the same mistake.
