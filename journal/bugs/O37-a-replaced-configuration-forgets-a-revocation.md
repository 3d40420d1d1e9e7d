# A configuration that the nodes put back lacked a revocation

**Found by** a tester of the operator's tools, a model, as a lead. A developer of those tools reproduced it in the simulator.

**How it showed.** `shoal credential revoke` went to the bucket, and `config/current` was deleted before a node had read it. `shoal salvage` had the running nodes put theirs back, and said that nothing was lost. The credential went on working. An eviction was lost in the same way.

**Cause.** Only a salvage without nodes read the copies of those lists.

**Fix.** The command adds the revocations of the history. If the watermarks are of a later epoch than the nodes', it takes their lists too. It then skips epochs, so that every node takes the result.

**Test.** `admin.TestTheConfigurationThatIsPutBackHasWhatOnlyTheBucketKnew`.

**Cost.** A listing and a GET. The command now fails if the watermarks, or an entry with a revocation that the nodes lack, cannot be read. It names the object.
