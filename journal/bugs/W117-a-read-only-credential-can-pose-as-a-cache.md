# W117: a read-only credential could pose as a site cache

**Found by** a reader of [the cache's design](../site-cache.md), a model.

**How it showed.** Whoever had a valid one, and took over a cache's address, could serve wrong bytes to the mounts that name it.

**Cause.** Any credential that reached a mount's files could serve it.

**Fix.** `shoal credential issue --role cache` makes a read-only credential that may serve, and sets `Policy.CacheRole` for good. Mounts get that with their routing tables, and check it at each call, so an open connection ends too. A cache with another role then refuses to start, and fails `/healthz`. The setting needs level 7, which the command checks too: in a trial, a node of 0.6.0 ignored the request and answered with success. It outlives the configuration as ACLs do.

| Option | Verdict |
| --- | --- |
| A new unit in the certificate's subject | Nodes and mounts of 0.6.0 refuse it. The mark is a right and no limit, so it is an extended key usage, which they ignore. |
| Demand the role from the upgrade on, or in each new tree | Every cache that was set up by 0.6.0's manual would be passed by. |
| A flag on each mount | One forgotten fstab leaves the hole open. |
| Demand it once a node has seen such a cache | The first office to change over would shut the others' caches out, with no way to put that off. |
| **Demand it as the first one is issued** | Chosen. Whoever follows the manual is safe with no further step. `--keep-old-caches` puts it off while several caches change over. |

**Cost.** Issuing a cache's credential needs the cluster. A tree that never gets one is as open as before, and its caches warn of that as they start.

**Tests.** `sitecache.TestAMountTakesNoBytesFromAnArtistsCredential`, which was marked, and now demands the role first. `TestTheCacheRoleIsDemandedOnlyOnceNoNodeCanForgetThat`, `cacherole.txtar` and `fsck.TestACLsAndTheAuditLogOutliveTheConfiguration` cover the rest.
