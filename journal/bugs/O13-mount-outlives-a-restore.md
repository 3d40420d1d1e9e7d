# A mount that outlived a restore showed one file's bytes as another's

**Found by** the testers of the operator's tools and of the clients, both models.

**How it showed.** After a backup was put back, a worker that had stayed mounted read 40 of 40 new frames with the undone run's bytes, and a job's open descriptor wrote into an unrelated file.

**Cause.** The restored tree gives out the same inode numbers and versions again. The only check of a client's life was in the fetch of a routing table, and only if the node's epoch was the higher.

**Fix.** A client names its life in the greeting. A node refuses one that has not led to its own, and otherwise answers with its own, which the client takes on before it uses the connection. A boot has one life, so calls carry nothing. A node that has not joined lets no such client in. A mount keeps its life in the memory that its processes share.

**Test.** `admin.TestAClientThatOutlivesARestoreTakesNoPartInIt`.

**Cost.** Protocol 3. Such a client's calls wait until it is mounted again, and its log says why.

**Passed over.** Failing the calls. Nodes that are started on a backup by mistake would then end every job on the farm, where waiting loses nothing.
