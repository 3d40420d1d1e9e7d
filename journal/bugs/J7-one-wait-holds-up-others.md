# J7: one shard or call that waited held up the others

Found by the review of the whole system, the tester of earlier leads and the tester of the core, all models.

## How it showed

In five ways. An append to an archived file, or one lost block of a shard's metadata, filled the journals for all shards. Writes that waited for cold metadata, or for a held file, stopped large writes to other shards.
A rename that waited for the bucket kept its target folder from being read. And `mkdir` hung in served folders once any shard waited.

## Cause

A shard that could not flush went on taking writes. A change kept its journal credit, which all of a node's shards share, through every wait. A transaction kept its holds while another participant waited.
A new folder's shard was drawn once, from all shards.

## Fix

| Wait | Now |
| --- | --- |
| for an archived or missing pack, in a flush | [There is none](T1-a-flush-destroys-what-it-cannot-read.md) |
| for lost metadata, in a flush | The shard's writes wait from 40% of a journal on, and its other changes from 65%, since a removal may be the cure |
| for the bucket, a hold, a pause, a slot or another shard, in a change | The credit is given back first |
| for room or the bucket, in a prepare or a decision | It gives way after 1 s. The coordinator aborts, has that step rehearsed with nothing held, and then tries again |
| for the shard of a new inode | After 1 s the inode stays on its folder's shard |

Giving way alone was tried first. It drops the load, so a bucket that is slower than 1 s starves the rename, and each try logs intents on the other shards. The rehearsal cures both. Prepares and decisions also go first in the queue for room.

Holding a shard back once its flush has failed was not enough either: a burst filled the test's journal before the first flush. So at its first write an owner reads what every flush needs, and is held in the same way until it has, for 3 s at most.

A transaction still keeps its holds while one of its participants has no owner, since the names that it changes are there.

## Tests

`TestAnAppendToAnArchivedFileStopsNoOtherWrite`, `TestALostBlockOfOneShardsMetadataStopsNoOtherShard`, `TestWritesThatWaitForColdMetadataHoldUpNoOtherShard`,
`TestARenameThatWaitsForTheBucketLeavesItsTargetFolderReadable`, `TestARenameEndsThoughItsMetadataComesFromASlowBucket` and `TestFoldersCanBeMadeWhileAnotherShardWaits`.

## Cost

Two appended fields in the messages of a prepare. Folders that are made during a failover spread less evenly. Over 40% of a journal, a cold shard's second write may wait for one GET. Not measured.
