# `status` said healthy while the root hung

**Found by** the review of the code, a model.

**How it showed.** With cold nodes and a silent bucket, `ls` hung and `status` had no problem.

**Cause.** A failed listing of the root only had the status taken again, in the hope that the owner had noted an error. A hang leaves none.

**Fix.** The failure itself is now a problem, unless the second status explains it.

**Test.** `admin.TestAClusterWhoseRootHangsIsNotHealthy`.

**Cost.** An operator who cannot reach the root's owner sees the cluster as unhealthy.
