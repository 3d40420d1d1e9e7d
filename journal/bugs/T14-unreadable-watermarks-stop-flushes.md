# T14: watermarks that could not be read stopped every flush, and a list of clients all purging

Found by the second tester of the core, a model. Both came with earlier fixes, and no release had them.

## How it showed

After a start, every GET of `watermarks/CLUSTER` gave 500. No node could checkpoint, the journals filled, and writers waited for good. With `watermarks/CLUSTER.clients` failing instead, no removed file left the bucket, and nothing said so.

## Cause

A node must find its life in the watermarks before its first seal, and must read the list before it purges. Either object was replaced if it was missing or garbled. Any other error was repeated for ever.

## Fix

An object counts as damaged once its GETs have failed for 30 s while the store said promptly that a key beside it does not exist (`watermark.Unreadable`). The planner then overwrites it, and the log names the list.
An outage or throttling never counts. This is the one place where something is replaced unread: both objects are made again from the nodes' memory.

Sealing without the watermarks was passed over. A salvage that has no configuration would take such seals for an undone run's. So a store that also refuses to *write* that object still stops flushes, as one that refuses packs does, and `status` names the object.

## Tests

`TestWatermarksThatCannotBeReadAreReplaced`, `TestAListOfClientsThatCannotBeReadStopsNoPurging` and `TestOnlyAnObjectThatFailsAloneIsUnreadable`.

## Cost

Flushes wait 30 s. As with a garbled object, older marks are lost, so a salvage soon after gives an earlier bound, and a worker that was cut off across the restart is forgotten.

## A read that hangs

The tester of the servers' fixes, a model, showed that the first fix missed a GET that hangs, which after a power cut also [holds up every takeover](J14-two-old-disks.md). The probe of the key beside it ran under the spent deadline, so the store always looked down, and the PUT would have had no time either.
The probe now has 2 s of its own, and an object that has been given up is not read again. `watermark.TestALedgerWhoseReadsHangIsReplaced` shows it.
