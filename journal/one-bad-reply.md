# One bad reply, and one lost request

A tester, a model, put a front before the store and before the key service, and spoiled one exchange at a time. Three cases failed, each 2 of 2 times, and their controls passed.

## A write that rests on one read

**How it showed.** One bit flipped in a GET of the watermarks, and the node overwrote the sound object with no condition and no merge.

**Cause.** The S3 client returned no ETag with a wrong checksum. The writer gave an object up once the same ETag had been damaged twice, and the empty one matched its initial value. The empty ETag then made an empty condition, which meant "always".
The bucket in memory does return the ETag, so no simulation could meet it.

**Fix.** A Put names its condition: `Always`, `IfAbsent` or `IfMatch`. Every bucket refuses an empty one, and a match with an empty ETag. Four readers had each counted damaged replies in a way of their own, and now share `bucket.Read`.
That calls an object damaged only after the same bad bytes have come four times, and missing only if a listing agrees. It returns the condition for replacing what it found, which is empty after any other failure.

Every write and delete in the bucket was then traced back to the reads that it rests on.

| Place | What one bad reply did | Now |
| --- | --- | --- |
| The watermarks and their spare | It overwrote them, as above. | They use `bucket.Read`. |
| The list of clients | A false 404 emptied it, and the planner then stored the empty list. | It uses `bucket.Read`. |
| A takeover's look at the watermarks | A false 404 said that nothing had been committed. | It uses `bucket.Read`. |
| Pulses, before `node lost` or a salvage | A false 404 or an empty listing made a running node silent. | A 404 needs a listing, and the second reading also asks for every pulse that the first saw. |
| Tokens, and a replaced configuration's lists | A false 404 counted as an answer. | It needs a listing, as in every `config.Store.Get`. |
| An entry of the history | A failed read leads to a PUT with no condition. | That is unchanged, since the name determines all that is read from the entry. |
| Sweeps, compaction, and mending a run | Nothing. They [need proof](what-counts-as-proof.md) already. | They are unchanged. |

**Passed over.** Returning the ETag alone fixes the case, and leaves the next empty condition as dangerous. A struct with private fields would still have had a zero value that means "always".

**Cost.** One listing for each 404 of a small object, which happens at a tree's first start. A test with requests of 4.9 s failed at first, because a try now has three requests and had time for two.

**Tests.** `watermark.TestBadRepliesCostNoMarkNoClientAndNoCommit`, `TestOneBadReplyDoesNotSilenceAPulse`, and the conformance test of both buckets.

## A shared request with no timeout

**How it showed.** After one unanswered request for temporary keys, a node asked no more, and flushed nothing for the 100 s tried. In the other case a renewal failed, and the node stopped using keys that had a minute left.

**Cause.** The SDK's cache lets all callers wait for one renewal, and strips the deadline from it. With a window for early renewal it also treats the keys as expired from the window's start.

**Fix.** The client has a cache of its own. A renewal has 20 s, so three fit in the last minute. Requests that hold good keys wait at most a second for it, and not at all after a failure. Keys stay until others have been found, also after a refusal, since a policy may deny only one object.

**Passed over.** The SDK has a second mode that keeps old keys, but after one failure it does not ask again for 60 to 90 s, even once they have expired. A timeout alone would have stalled every request for its length, which is longer than a pulse may take.

The other requests to the bucket that several callers share are a takeover's reading of the watermarks, the reading of the configuration before deletes, the recording of a life, and the loading of a run's block. Each has a timeout for every try. Between processes, a dial and a relayed heartbeat have timeouts too. Merged look-ups, merged reads and a cache node's fetches rest on the transport's own detection of silence; they were read, and not tested again.

**Tests.** `s3bucket.TestALostRequestForKeysIsRepeatedBeforeTheyEnd` and `TestKeysStayInUseUntilTheyEndOrOthersAreFound`.

## Details as of 0.6.0

| The store | Shoal |
| --- | --- |
| throttles, times out or is down | retries for as long as it takes. Programs wait, and get no error |
| takes a body too slowly, or answers it late while it answers small requests | gives the next try twice the time, up to 20 minutes |
| is behind a proxy that answers with a page of its own | counts that as no answer. A PUT needs an ETag, no body and no checksum but its own; a GET needs an ETag; a listing needs its name, prefix and end mark |
| refuses one node's keys, and takes another's | has programs wait, or read through other nodes, until that node is relieved |
| refuses every node's keys | gives up on a request after about 4 s. A read that needs it gives EIO, `shoal flush` fails with the cause, and flushing keeps trying |
| fails every read of one object | has the programs that need it wait. Flushes, merges and compaction go on without it, and `fsck` names its files after 30 s. Nothing is overwritten unread. Without the list of clients, removed files that are older than their shard's owner stay for up to a day. Without the watermarks, shards wait after a power cut, and `status` says so: if the object is gone for good, delete it |
| refuses to delete one object | deletes the others, and keeps trying that one |
| lets idle connections die in silence | drops them all once a request has waited 1 s |
| sends damaged bytes | asks again, up to four times in all |
| has an object that is missing or too short | treats it as damage, for as long as that lasts |
