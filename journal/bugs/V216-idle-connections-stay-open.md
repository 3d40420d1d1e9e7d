# V216: cold reads and streams left many connections open

Found on real processes by two testers, both models. It is why the soak of 0.6.0 failed its rule on descriptors.

## How it showed

Two cold reads left a node with 200 to 300 connections to the bucket, for 90 s. A mount that had once streamed a file kept up to eight connections to each node for good, where the manual says about three.

## Cause

Fetching ahead starts a GET for each span of a folder's files, and the SDK keeps idle connections for 90 s. A client closed connections only to a node that it had stopped calling altogether.

## Fix

An idle connection to the bucket closes after 10 s, and each lane of streams closes by itself after two to four idle minutes.

## Cost

A burst of GETs after a quiet spell makes its handshakes again. That was not measured.

## The soak

With this fix, on b1b30244, the hour's soak passed with its rule unchanged and the seed 913512435. It ran on three cores of a busy machine, with its files on a disk.
It made 244 faults and 160 resizes. All 33 million calls of render night and 594,346 recorded ones were right, and the longest stall was 4.4 s.

| Median in each sixth | 1 | 2 | 3 | 4 | 5 | 6 | late | limit |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Descriptors of `n0` | 195 | 208 | 202 | 211 | 220 | 232 | 228 | 257 |
| Descriptors of `n3` | 203 | 209 | 205 | 209 | 209 | 228 | 216 | 258 |
| Goroutines of `n3` | 1,037 | 1,140 | 1,127 | 1,042 | 1,049 | 1,135 | 1,087 | 1,383 |

**A second soak failed,** with the new seed 416975491, on 0f3aa446. It lasted only 33 minutes, on three cores, while the whole test suite shared the machine for much of that time.
Every call was right, the longest stall was 4.9 s, and 19 of its 20 figures passed. The medians of `n0`'s goroutines were 932, 942, 897, 1,149, 1,268 and 1,174, so the late one was 1,200 against a limit of 1,122.

The cause is not proved. Its descriptors stayed flat, so it is not this bug. Its profiles show no leak: it had 999 goroutines with 121 shards early, and 841 with 102 at the end.
Goroutines follow a node's shards and its load, and nodes were kept out of service 47 times, which moves both. The soak does not keep each sample's shards, and an estimate from the logs explains only part of the rise. We did not change the rule or repeat the run.

## Tests

`s3bucket.TestTheConnectionsOfABurstCloseThoughRequestsGoOn` and `wire.TestAStreamsConnectionsCloseOnceTheyAreIdle`.
