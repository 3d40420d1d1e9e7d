# O208: a proxy's 404, or a 409, ended a backup

**Found by** a tester, a model.

**How it showed.** A proxy answered "404 page not found" for 15 s, and the backup gave up after 6. After one slow conditional PUT, the repeat got a 409, and the only backup said that a later one had overtaken it.

**Cause.** Every 4xx counted as the store's lasting refusal, even with no error of S3's in it. A 409 had the error of a 412, though it says only that another write is under way.
By reading, that was worse in `restore.onlyAdding`, which takes a 412 to mean that the object is there: a pack whose first PUT then failed would have been missing from the backup.

**Fix.** A 4xx without an S3 error is a fault, apart from 403, 405 and 413. A 409 has an error of its own, which is repeated like throttling. Both are in the one function that every command's store uses.

**Cost.** A wrong endpoint that answers with a web page now ends a transfer of packs after two minutes. The configuration is read first, and still fails within a second.

**Tests.** `bucket.TestS3TakesAProxysPageForNoRefusal` and `config.TestACommandWaitsOutAConflictingWrite`.
