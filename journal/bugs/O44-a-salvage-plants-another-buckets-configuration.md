# A salvage wrote the running cluster's configuration into a backup

**Found by** a tester of the operator's tools, a model.

**How it showed.** A backup lacked `config/current`. `shoal salvage` on it, even without `--accept-loss`, stored that of the real cluster there, and said that nothing was lost. With `--addr` it did so in another cluster's bucket too.

**Cause.** It took the nodes' addresses from the copy's watermarks, and trusted them as it does those that an operator gives.

**Fix.** Before the configuration is put back, a node must find a token in that bucket, whoever named the node. If it does not, the salvage goes on as if none ran.

**Test.** `admin.TestNodesPutNoConfigurationIntoACopyOfTheirBucket`.

**Cost.** A PUT, a GET and a DELETE.
