# W117: a read-only credential can pose as a site cache

**Open.** Found by a reader of [the cache's design](../site-cache.md), a model. No fix has been tried.

**How it shows.** By reading, whoever has a valid one, and takes over a cache's address, can serve wrong bytes to the mounts that name it.

**Cause.** Any credential that reaches a mount's files may serve it.

**A fix to try.** Give caches a role of their own. Existing caches must keep working through the upgrade, so mounts can demand it only once the operator has issued such credentials.

**Test.** `sitecache.TestAMountTakesNoBytesFromAnArtistsCredential` is marked.
