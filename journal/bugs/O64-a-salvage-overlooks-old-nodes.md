# Without the configuration, a salvage overlooked nodes of an earlier release

**Found by** the tester of the operator's tools, a model.

**How it showed.** `config/current` was deleted under running nodes. With nodes of 0.2.0, this release's salvage said that none runs, and advised ending them all. With nodes of 0.1.0 it gave up every journal, and the nodes went on acknowledging writes.

**Cause.** On that path a refusal for another protocol version counted as silence. And 0.1.0 stores no watermarks, so the bucket has neither its nodes' addresses nor a sign of life.

**Fix.** Such a refusal now ends the command, as it does when the configuration is there.

**Test.** `cli.TestASalvageWithNoConfigurationLeavesNodesOfAnEarlierReleaseAlone`.

**Cost.** None.

**What that left.** Nodes of 0.1.0 cannot be found from the bucket, which looks the same whether they are idle or gone. Refusing every bucket without watermarks would leave a crashed tree with no way back, so at first nothing was done.

**Second fix.** Without the configuration and the watermarks, a salvage now refuses unless the operator states with `--all-nodes-ended` that no node runs. The dry run says so too. A false statement cannot be caught. Test: `cli.TestASalvageThatCannotLookForNodesNeedsTheOperatorsWord`.
