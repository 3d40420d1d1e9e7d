# After the way back to 0.2.0, a salvage took the undone upgrade's checkpoints

**Found by** a tester of the operator's tools, a model.

**How it showed.** A tree was upgraded, put back, and worked on under 0.2.0. The configuration was lost, and this release's salvage gave 24 of 24 flushed textures the undone run's bytes, with no mention.

**Cause.** The watermarks of 0.2.0 name no life, so the salvage disowned nothing, and the undone seals had the highest epochs.

**Fix.** No seal is stored before the watermarks have its life. So if they name none, and the history has entries, an older copy has been put back. Every seal that names a life is then passed over, and the salvage says so.

**Test.** `node.TestASalvageAfterTheWayBackBringsNothingOfTheUpgradeBack`.

**Cost.** None.
