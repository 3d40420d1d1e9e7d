# H19: a worker's `flock` does not bind a gateway's clients

**Found by** the model that first tried the gateways. It was listed as part of X67.

**How it showed.** A client of Ganesha locked a whole file on which a worker had an exclusive `flock`.

**Cause.** Both protocols have only locks on ranges, which the servers take with `fcntl`. On Linux those ignore `flock`, on a local disk too.

**Fix.** The mount gives the locks of Samba and Ganesha a process id that no process has, and the owner lets such a lock conflict with both kinds (`fsop.GatewayPID`). That needs no new field, and an older node takes it for a plain lock.
Samba's test before each read and write stays plain, so a `flock` remains advisory. Taking both kinds in the mount was passed over, since one would have to be undone if the other were refused.

**Cost.** Each `fcntl` lock or test on any mount reads up to two links in `/proc`. That is a count, and was not timed.

**Tests.** `packaging.TestAWorkersFlockBindsAClientOfGanesha` and `TestAWorkersFlockAndALockThroughSambaBindEachOther`. Both failed without the fix.
