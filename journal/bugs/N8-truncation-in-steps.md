# N8: a truncation took effect in steps

Found by the review of the whole system, a model.

## How it showed
A sparse file of 34,000 single bytes, each in a chunk of its own, was flushed and then truncated to 0. Another client saw two other sizes on the way.
The manual admitted steps only for 256 GiB of data.

## Cause
One record drops at most 65,536 chunks or 16,384 layers. A larger truncation worked back from the end, and each record showed the size that it had reached.
A punch went forward in the same way. A job that was killed in between left a file of a size that nobody had asked for.

## Fix
The first record sets the size, cuts the chunks at the edges, stores the answer, and marks the chunks that it could not drop as the inode's leftovers (`server/namespace/leftovers.go`).
Readers take those for holes. The same request then drops them, record by record, with no change of size or times. Any other change of the bytes first finishes that, and so does a purge.
Punches work the same way, so the manual's exception is gone too.

| also considered | why not |
| --- | --- |
| Hide the steps, by making readers wait | A crash between two records would need a job that finishes them before anybody reads, also during an outage of the bucket. |
| Repeat the whole truncation until it fits | It would cut off what another client had appended after the first record. |
| Take the leftovers off `st_blocks` at once | It means reading all of up to 16 million keys under the shard's lock. |
| A queue for a background job | A new class of key, for the one case that the client dies between two records. |

## Tests
`TestTruncatingAFileWithManyLayersIsOneChange`, `TestATruncationOrAPunchOfManyRecordsTakesEffectInTheFirst` and `TestAFileThatGrowsAfterATruncationWasCutShortShowsNoOldBytes`.
Two older tests demanded the steps, and now demand the whole effect after each record.

## Cost
The inode has a new field. Listing a file's chunks, and a read through the owner, get its inode once more, which was not measured. `st_blocks` falls in steps.
If the client dies between two records, the leftovers take room until the file is next written, truncated or removed.
