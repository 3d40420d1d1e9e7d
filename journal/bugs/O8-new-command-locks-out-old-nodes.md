# A new release's command locked out running nodes of an old one

**Found by** the review of the code, a model.

**How it showed.** `shoal stop --bucket` could not talk to nodes of 0.1.0, and wrote the configuration itself, in the new format. They could no longer read it, fail over or restart.

**Cause.** Every write stored the newest format.

**Fix.** A command refuses to change a configuration of an older format that lists nodes. A node's join raises the format.

**Test.** `config.TestACommandLeavesTheConfigurationOfOlderNodesAlone`.

**Cost.** A crashed tree of an older release needs that release's `node lost` and `salvage`, or one node of the new release first.
