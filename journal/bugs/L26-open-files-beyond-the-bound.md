# L26: a cut-off worker's open file is purged if its shard keeps too much for silent clients

Admitted in the manual, and left by the fix of [L3](L3-open-files-purged-after-a-failover.md). Shown in a simulated cluster by a developer of the tier, a model. **It is open** for a file that its owner does not know to be open.

## How it shows

A worker has a file of 17 GiB open and is cut off. Another removes the file, and five minutes later the first gets ESTALE. The same befalls a small file once 16,384 others are being kept on its shard.

## Cause

A shard keeps at most 16 GiB for silent clients, or a sixteenth of its live bytes, and counts each file as at least 1 MiB. It notes a file that a client has named as open under the same key as one that it has only looked at, so the bound cannot spare the first kind.

## The fix

An owner remembers each client's lists of open files for a minute, and the last ones of a silent client for a day. A file in those stays even past the bound, and takes no room from the others.
That costs about 24 bytes of memory for each open file. A dead worker can keep all that it had open for a day.

A handoff passes on up to 16,384 entries of the lists, those of the silent clients first. By reasoning, that adds at most 450 KiB to its pause. An older node skips the field.
At first it passed on only those. A tester, a model, then cut a worker off within seconds of a planned restart, and 129 of its 256 open files gave ESTALE. A client tells the new owner only within 20 s, and is missed only after 45 s. So the new owner now gets every list, and keeps it for two minutes even if it hears the client.
The tester's case keeps all 256 files, with the cut before the handoff and with the cut after it.
The same tester lost about 150 of 18,000 open files, which did not fit. A list that does not fit now becomes one entry, by which all that its client has used counts as open. If that client dies before it has told the new owner, those files stay for a day, even past the bound.

## What is left

A client names a file only once that has been open for 20 to 40 s, and a takeover loses the lists. An open from its cache sends nothing, so until then it looks just like a dead worker with no open file. For any other file the bound holds.
Lifting it would let one dead worker keep all that it has ever looked at, which can be terabytes.

## Tests

`TestALargeOpenFileOutlastsACutOfFiveMinutes` was the marked test. `TestALargeOpenFileOutlastsHandoffsInACut`, a costly test, fails without the handoff's part. So does the costly `TestALargeOpenFileOutlastsAHandoffAtTheStartOfACut` without the heard clients' lists, which `TestAHandoffPassesOnEveryClientsOpenFilesAndTheMissedOnesFirst` checks too. `TestALargeFileThatHasJustBeenOpenedOutlastsACut` is expected to fail.
