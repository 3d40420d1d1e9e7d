# Layers: flushing a small change to a chunk

## The problem
A flush wrote each dirty chunk whole. Random writes of 4 KiB to a file of 3,000 MiB uploaded 81 times their bytes, and fetched
each base to do it. A sparse file stored the zeros before each of its bytes: 389 MiB for 800 KiB.

## Options
Only the last was built, so the comparisons are reasoning.

| | why not |
| --- | --- |
| Smaller chunks | 16 KiB would be needed, and a frame would be 1,500 keys and GETs |
| Keep the patches in the journal for longer | A journal is small, and a clean stop must empty it |
| A delta that lists its own extents, with only its place in the metadata | Nothing is known of it until it is fetched. A merge must read before it can plan, a read needs every delta, and one lost delta loses the whole chunk |
| The extents in the chunk's own key | Each write logs that key's after-image, which would grow to 12 KB |
| A key for each **layer**, with its extents | Chosen. A recipe treats a layer as it does patches, so reads, damage and salvage need no second path |

## The rules
A flush makes a layer if the chunk is over 128 KiB and at most a quarter of it has changed. It reads no base for that.
Once the layers are as large as the chunk, it is written whole: uploads and storage at most double. Rewriting at half
would save storage and upload three times, which leaves no room for merging.

There are at most 32. The next takes in the newest ones, up to one that is more than twice as large as those together. On paper the worst
case, one page in each flush, uploads 3.5 times its bytes in packs. Merging all of them each time would be over 8.

| | uploaded for each byte written |
| --- | --- |
| 59,532 random writes of 4 KiB through a mount, in 100 s, to 3,000 MiB. No chunk was due a rewrite yet | 1.2, with 4 GETs |
| `TestOverwritesUploadAboutWhatTheyChanged`, which goes through merges and a rewrite | 2.2 |

## What was nearly wrong
- A layer named as its chunk would have reached the caches as that chunk, with valid checksums, through the fetch of a small file's neighbours. It has a bit of its own in the index.
- A flush that fails and is repeated may make other bytes for the same version, if an earlier layer has been committed meanwhile. So a layer, unlike a chunk, is not sent to the caches before its commit.
- A chunk that was packed with lost blocks is cured by overwriting them, but caches check a base whole, so a layer on top would have cured nothing. Such a chunk is marked, and is written whole whenever that can be done.
- Dropping 65,536 chunks with 32 layers each would have made a record with more keys than can be read back. A record drops at most 16,384 layers.

## What it costs
A cache node gets a layered chunk from its owner, who may need 33 GETs for it, eight at a time. Nothing flattens a chunk that is no longer
written, so a file that was appended to slowly stays that way. A round still takes 64 large chunks, however little of each is dirty, so packs of layers are small.

## Details as of 0.6.0

If at most a quarter of a 4 MiB chunk has changed, and the chunk has 128 KiB or more, the flush stores only that part, as a **layer**. So an overwrite uploads about what it
changed, and a sparse file stores about what it holds. A chunk is written afresh once it would store over twice what it shows,
as after overwrites, a truncation or a punched hole. A cold read of it takes up to 33 GETs.
