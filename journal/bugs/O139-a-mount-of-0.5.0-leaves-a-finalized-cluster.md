# O139: a mount of 0.5.0 leaves every node once level 6 is finalized

**Found by** `check.TestAnUpgradeFromThePreviousReleaseKeepsThePromises`, in its first run from 0.5.0. No release shows it, since it needs a later level.

**How it showed.** After finalizing, every call on both old mounts hung for good. Go clients of this release went on.

**Cause.** A client refuses connections whose version is below the level in its routing table, to avoid an old node that wakes. But a connection's version is never above the client's own. So a client of 0.5.0 that heard of level 6 refused all nodes. The floor had replaced a switch in 0.5.0, and no test could run that release beside its successor.

**Fix.** A node tells a client of no level above that of its connection, which mends the mounts that are already out. This release's client also takes a later level for its own.

**Cost.** None.

**Tests.** `wire.TestAClientHearsOfNoLevelAboveItsVersion` and `wire.TestAClientOutlivesTheNextUpgrade` were each seen to fail without their part.
