# V1: nobody planned once each zone's oldest node had lost the bucket

Found on real processes by a tester, a model.

## How it showed

The senior node of each zone lost its route to the bucket, while a younger one in each kept its own. No epoch was written, and the three kept their shards.
A sound node was then killed, and its 170 shards stayed unserved for as long as the fault lasted.

## Cause

Only a watcher that has the bucket plans. But a node stood back for any senior of its zone that polled it, whether or not that one could plan.

## Fix

A node that has the bucket no longer stands back for a senior that has lacked it for a second. The senior goes on watching, since it still relays reports.

Going by the last poll alone would not do for keys that can read and not write. Such a watcher is able for 2 s before each try, which is about as long as a new watcher needs to reach a verdict.
So a watcher counts as lacking the bucket for 3 s after it has last said so.

On real processes the three then gave up all their shards, and the kill cost 2.8 s.

## Cost

While the fault lasts, a zone has a second watcher, which polls every node four times a second. Up to five may watch for a moment. This was reasoned, and not measured.

## Test

`simulation.TestAYoungerNodePlansIfEachZonesOldestLacksTheBucket`.
