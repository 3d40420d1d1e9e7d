# A node whose stamp of its life was damaged blamed the bucket

**Found by** the tester of the core, a model, by reading, and then by the simulator's seed 1242.

**How it showed.** After damage to its journal a node would not start, and said that the folder had served on another copy of the bucket.

**Cause.** Damage to the frame of the newest stamp lets the one before show through, beside records of epochs that came after that life had ended.

**Fix.** The node still refuses, since a folder from a run that a restore has undone looks just the same with that damage. But it now says that the journal is damaged, and gives the cure: `shoal node lost`, and an empty folder. The simulator takes that refusal, from a disk that it has spoilt, as it takes a stranded shard.

**Test.** `node.TestAFolderWhoseNewestStampIsDamagedIsRefusedAsDamaged`, which fails without the fix.

**Cost.** One bad frame can cost a volume, as a bad identity file does. A second copy of the stamp would make that rarer, and was not built.
