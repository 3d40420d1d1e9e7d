# V216: cold reads and streams left many connections open

Found on real processes by two testers, both models. It is why the soak of 0.6.0 failed its rule on descriptors.

## How it showed

Two cold reads left a node with 200 to 300 connections to the bucket, for 90 s. A mount that had once streamed a file kept up to eight connections to each node for good, where the manual says about three.

## Cause

Fetching ahead starts a GET for each span of a folder's files, and the SDK keeps idle connections for 90 s. A client closed connections only to a node that it had stopped calling altogether.

## Fix

An idle connection to the bucket closes after 10 s, and each lane of streams closes by itself after two to four idle minutes.

## Cost

A burst of GETs after a quiet spell makes its handshakes again. That was not measured. The soak was not run again with this fix.

## Tests

`s3bucket.TestTheConnectionsOfABurstCloseThoughRequestsGoOn` and `wire.TestAStreamsConnectionsCloseOnceTheyAreIdle`.
