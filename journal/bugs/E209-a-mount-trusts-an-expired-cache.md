# E209: a mount trusted a site cache whose credential had expired

**Found by** a tester of the guards, a model.

**How it showed.** A new mount asked such a cache for bytes. Only the cache itself declined, so any credential that was ever issued could have posed as one.

**Cause.** A client checked a server's role, project and revocation. Nodes' credentials never expire, so nobody had checked that.

**Fix.** The expiry is checked at the greeting, and before each call to a cache.

**Cost.** A workstation whose calendar is ahead passes its cache by early.

**Tests.** `sitecache.TestNobodyAsksACacheWhoseCredentialHasExpired`.
