# A node that was upgraded too early could not go back to the running cluster

**Found by** a developer of the operator's tools, a model, with the real programs of 0.1.0 and 0.2.0.

**How it showed.** One node of a running 0.2.0 cluster was started with the new program, as in an ordinary rolling upgrade. It was refused, as it should be. But 0.2.0 then refused its journal folder. With the new program as the command, `status` called every node down and advised `node lost`, and `flush` waited for ever.

**Cause.** Opening a folder raises its version ([O20](O20-the-way-back-from-an-upgrade.md)), and came before the first word with another node. The commands took a refusal for silence, and fell back on the bucket.

**Fix.** A node with an empty or older folder first reads the configuration. If no node of this release has joined that, it asks each listed node for its version. A command that meets a node of another release fails with that reason.

**Test.** `node.TestARunningClusterOfAnEarlierReleaseIsLeftAlone`.

**Cost.** The first start after the upgrade of a crashed tree waits up to 2 s for nodes that do not answer, and waits for the bucket before it says that it listens.
