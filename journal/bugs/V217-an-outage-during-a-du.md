# V217: an outage of the bucket during a cold `shoal du` stopped warm jobs

Found on real processes by a tester, a model.

## How it showed

`shoal du` began on a large cold folder, and the bucket went down. A job on the same node then made no write until the outage ended, though the cache disk had all that it needed.

## Cause

The listings held their blocks while they waited for the bucket. That evicted all others, and no load was let in while the memory was so full, not even one from the disk.

## Fix

A wide load [reserves its bytes first](../cold-scans.md), and those that wait for the bucket have bounded rooms of their own. A block that the disk has also needs no lock any more, whose holder could be waiting for the bucket.

## Cost

It is that of [V218](V218-a-cold-du-stalls-other-jobs.md).

## Test

`tier.TestScansThatWaitOutAnOutageDelayNothingThatTheDiskHas`.
