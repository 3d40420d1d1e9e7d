# `--start-empty 0` opened the root to all

**Found by** a model, as a lead in the operator's tools.

**How it showed.** A root of mode 750 had mode 1777 after its shard was given up. At first only the manual was changed.

**Cause.** The salvage made the root as `format` does.

**Fix.** The old mode is lost with the shard, so the new root has mode 700, and the report says so. A root that had never reached the bucket is still made as a new tree's.

**Test.** `fsck.TestStartEmptyOpensNoRootThatWasClosed`.

**Cost.** The operator must give the root its owner and mode before jobs can use paths again.
