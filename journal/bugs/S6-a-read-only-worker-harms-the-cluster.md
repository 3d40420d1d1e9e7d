# One read-only worker could use up a node's budget, or fail every health check

**Found by** the review of the code, a model.

**How it showed.** 386 connections with a read-only credential sent calls that wait, each padded to 1 MiB, and another client's write then waited. One write with a wrong checksum to each node made `/healthz` say 503 on all of them for a minute.

**Cause.** All clients and operators shared one budget for running calls. And a node judged its health by the code of its replies, where `Corrupt` stood both for damage in store and for a request that changed on its way. Only the method `write` was excepted, so a garbled write-back from a sound mount did the same.

**Fix.** Read-only credentials have a budget of their own. A request that changed on its way has its own code, `Garbled`, and the exception is gone. The third part of this bug, that such a worker could take nodes out of service, is in B9's entry.

**Test.** `shard.TestAReadOnlyCredentialCannotUseUpANodesBudget` and `TestARefusedWriteLeavesTheClusterHealthy`.

**Cost.** A node's running calls may hold 512 MiB more. One more code in the protocol.

**Other hosts.** The last eighth of the readers' budget is kept for hosts that hold under 4 MiB, so one host shuts out no other. That caps nobody while there is room, and costs two atomic additions in each read-only call.

**The same address.** Nothing that a caller cannot choose tells such clients apart. So each read-only connection has 12 KiB for each method outside the shared budgets, which fits one small call.
A neighbour of the offender then makes its calls of each kind one at a time, but is served. By reasoning, a node may hold that much more for each connection and method.

`shard.TestAReadOnlyCredentialCannotHoldUpAnother` covers both, and its neighbour was seen to wait without this fix.
