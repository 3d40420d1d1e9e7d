# L26: a cut-off worker's open file is purged if its shard keeps too much for silent clients

Admitted in the manual, and left by the fix of [L3](L3-open-files-purged-after-a-failover.md). Shown in a simulated cluster by a developer of the tier, a model. **It is open.**

## How it shows

A worker has a file of 17 GiB open and is cut off. Another removes the file, and five minutes later the first gets ESTALE. The same befalls a small file once 16,384 others are being kept on its shard.

## Cause

A shard keeps at most 16 GiB for silent clients, or a sixteenth of its live bytes, and counts each file as at least 1 MiB. It notes a file that a client has named as open under the same key as one that it has only looked at, so the bound cannot spare the first kind.

## What might fix it

Neither was built.

| Option | The difficulty |
| --- | --- |
| A second key for files that a client has named, outside the bound | Nothing clears a key at `close`, so it would keep all that a dead worker ever had open for long. A file that was opened just before the cut has not been named yet |
| Bound only the number of files | One dead worker could keep terabytes for a day, and an `rm -r` would still use the number up |

## Tests

`TestALargeOpenFileOutlastsACutOfFiveMinutes` is expected to fail.
