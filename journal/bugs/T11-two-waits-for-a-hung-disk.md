# T11: a read past a hung disk took two waits

Found by the audit of CI, a model.

## How it showed

`TestAnOwnerWithAHungDiskReadsFromItsReplicas` failed 5 runs of 20 at 1.003 s, and its bound had been raised from 1 s to 1.5 s.

## Cause

A second request that began just before the first was overdue waited out a timeout of its own.

## Fix

All reads of a disk are given up as soon as one is overdue. The bound is 1 s again.

## Tests

That test, and `TestReadsThatBeginAtDifferentTimesShareOneWait`.

## Cost

One slow read now sends the others that are in the disk to another source too.
