# One crash while the configuration was missing cost three sound journals

**Found by** a tester of the operator's tools, a model.

**How it showed.** `config/current` was deleted, and then one node crashed. It could not start, and the salvage would not put the configuration back without its answer. The only way on gave up every journal: none of 36 unflushed files stayed at its path.

**Cause.** Any node may know of a later epoch than the others, so all had to answer.

**Fix.** A commit needs two zones that know its epoch. So with `--accept-loss` the nodes of one zone may be silent, counting those that are down. The configuration then skips epochs, and marks every shard as changed, so a node that had a later one takes all of this. At stake is only an operator's request that one zone alone has seen.

**Tests.** `admin.TestTheConfigurationIsPutBackThoughANodeHasCrashedSince` and `TestANodeWithALaterConfigurationFollowsTheOneThatIsPutBack`.

**Cost.** None.

On real processes all 36 unflushed files now stay.
