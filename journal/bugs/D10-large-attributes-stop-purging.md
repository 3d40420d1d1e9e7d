# D10: a snapshot and large extended attributes stop a shard's purging

**Found by** a tester, a model, on real processes.

**How it showed.** After a snapshot, 300 files with 60 KiB of attributes each were removed. Later frames on that shard never left the bucket, and `shoal status` said that the cluster was healthy.

**Cause.** A purge copies the attributes that a snapshot sees into past rows of the same record. A batch was bounded by its orphans and its keys, but not by its bytes. This one took 18 MB, a record holds 16 MiB, and the same batch was tried for ever.

**Fix.** A batch ends once its record has 1 MiB. `shoal status` now names a shard whose purges keep failing, whatever the cause.

**Cost.** Such a purge takes more records: about 18 for those 300 files.

**Test.** `trees.TestFilesWithLargeAttributesArePurgedBesideASnapshot`, and for the status `shard.TestAFileWithLostMetadataKeepsNoOtherFromBeingPurged`.
