# A node with a revoked credential pushed out the sound node of its name

**Found by** a tester of the operator's tools, a model.

**How it showed.** Two old machines started with the nodes' revoked credential, under names that were in use. Both joined, the sound nodes exited, and no shard was served. With a valid credential they would have been told that the node is already running.

**Cause.** A joiner took the others' refusals for silence, and then wrote the configuration itself. It never looked for its own serial there.

**Fix.** It does, before each try, and exits with that reason.

**Test.** `admin.TestANodeWithARevokedCredentialPushesOutNoNamesake`.

**Cost.** None.
