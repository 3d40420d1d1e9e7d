# A clone of a busy file mixes several of its versions

**Found by** a tester of clones, a model.

**How it showed.** A job wrote a rising number at three places of one file, in turn. Each of eight clones of the live file held a state that the file never had, such as 8, 13 and 16.

**Cause.** A clone shares only bytes that are in the bucket. A file that changes again during each flush is never all there, so the command copied it a piece at a time, as `cp` would.

**Fix.** The shard logs a private mark, which is a snapshot of that shard alone, flushes, and clones from the mark. A file of over 4 GiB, which takes several records, always gets one.
Past rows, their flush and their deletion were there already. Only the key is new: the number of the last attempt and then the position, so that marks still sort by position.
The code that copied bytes is gone, so no clone can mix versions, and none grows the bucket.

**Tests.** `trees.TestACloneOfABusyFileIsOneVersionOfIt` covers one record and several. The model of snapshots now interleaves such clones with flushes, compactions and deletions.

| Option that was not built | Why not |
| --- | --- |
| Fail the clone | One running job's log would stop the clone of a whole shot. |
| Take a snapshot for the clone | That needs an admin's credential, and pauses every shard. |
| Hold the file's writes during the flush | Any reader could stall a writer for a PUT. With a bound on that, the clone would never end on a slow bucket. |
