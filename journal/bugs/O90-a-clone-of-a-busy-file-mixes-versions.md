# A clone of a busy file mixes several of its versions

**Open.**

**Found by** a tester of clones, a model.

**How it showed.** A job wrote a rising number at three places of one file, in turn. Each of eight clones of the live file held a state that the file never had, such as 8, 13 and 16.

**Cause.** A clone shares only bytes that are in the bucket. A file that changes again during each flush is never all there, so the command copies it a piece at a time, as `cp` would.

**So far.** The command names each file that it has copied. A clone from a snapshot is not affected.

**Test.** `trees.TestACloneOfABusyFileIsOneVersionOfIt`, which is marked as expected to fail.

| Option | Why not yet |
| --- | --- |
| Fail the clone | One running job's log would stop the clone of a whole shot, and the copy of a file that only grows is right |
| Take a snapshot for the clone | That needs an admin's credential, and pauses every shard |
| Let the shard keep one version of the file until it is flushed, as it does for a snapshot | This is the likely fix. Past rows are kept only for marks now |
