# F1: a few stalled shards lost the returned writes of all the sound ones

**Found by** a tester, a model.

**How it showed.** With `--save-on-close`, a zone and one more node crashed for 16 s while another worker ran `ls -l`. Of 48 frames, 29 to 44 lost writes, and those were the frames whose shards were served.

**Cause.** All the shards shared a client's 256 slots, and its 32 tokens for writes under a lease. Four files on stalled shards held all 32. A recalled lease on a sound shard then made no progress, so the client stopped renewing it.

**Fix.** Each shard has slots and tokens of its own (`fsclient/slots.go`). The owners needed no change, since each shard already kept its own answers.
A slot's number is shared among shards only once all 256 are taken, because a successor of an earlier release has one set for all.

**Cost.** A client can have 256 changes in flight on each shard, and no longer in all. Its callers bound that, as do the limits on unsaved and dirty bytes. Each shard that it has changed takes about 600 bytes. These costs were reasoned, and not measured.

**Test.** `fsclient.TestChangesThatWaitForOneShardHoldUpNoOther`. Without the fix, a write to a sound shard waits out the failover of another.
