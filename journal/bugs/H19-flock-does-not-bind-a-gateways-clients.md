# H19: a worker's `flock` does not bind a gateway's clients

**Found by** the model that first tried the gateways. It was listed as part of X67.

**How it showed.** A client of Ganesha locked a whole file on which a worker had an exclusive `flock`.

**Cause.** Both protocols have only locks on ranges, which the servers take with `fcntl`. On Linux those ignore `flock`, on a local disk too.

**It is open.** No cure was built. The mount could take both kinds for a gateway, but it would have to undo one if the other were refused, and the conversion of a `flock` is not atomic.
The sound cure is a third kind of lock, which conflicts with both. That needs a new stored field and its gate, and changes to the owner's queues and to the client's record of its locks.

**Test.** `packaging.TestAWorkersFlockBindsAClientOfGanesha` is marked.
