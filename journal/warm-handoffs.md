# Warm handoffs

## The problem

A new owner got a shard's indexes and newest runs, and read every other block from the bucket. With 5 million files in the shard, and look-ups scattered over 2,000 of them, a fifth of those after a handoff waited for the bucket.
The p99 rose from 4 ms to over 400, and took 20 s to recover.

## Options

| Trial | Look-ups over 40 ms, of about 10,000 | Bytes moved |
| --- | --- | --- |
| As it was | 1,889 and 1,877 | |
| A miss asks the previous owner | 202 and 208 | 43 MB |
| All blocks in memory are copied | 37 | 162 MB |

A day node has memory for only about 9 MB of each shard, so neither is enough alone, and both were built.

- **The copy goes by a list.** The old owner names its hot blocks, up to what the new one will have memory for. The new one asks only for those that it lacks, so a shard that returns to its day owner moves little.
- **A miss borrows,** from the old owner's memory or disk, for up to six hours. That covers parts of indexes and the blocks of a scan too. A lender that takes 200 ms is left alone for 2 s, so a dead one costs a call no more than the bucket does.

Neither needs a lease. A block never changes, and its checksum covers its id. A drain that has a deadline skips the copy.

Two of four shards had 5 million files, and a client looked up 4,000 of those files 600 times a second. Three nodes of six were drained, which moved three shards and took the lenders away within 4 s. The bucket took 400 to 500 ms, so that its waits stood out on a busy machine. Each row is one run.

| | Look-ups that waited for the bucket, of the first 6,000 | Of all 30,000 | p99 of the first 10 s | GETs |
| --- | --- | --- | --- | --- |
| Before | 1,033 | 1,099 | 1,313 ms | 1,379 |
| After | 26 | 43 | 6.4 ms | 157 |

## A client's first connection

Each node had its own random key for TLS tickets, so a client made a full handshake with every new node. The key now comes from the node's credential, and a client offers a new node its latest ticket from any other.
Only a holder of that same credential can read the ticket, so the certificate that the client remembers is the true one. Both ends still check revocations at each connection, and still exchange fresh keys.
Nodes with credentials of their own get no gain and no loss. A key in the configuration would have covered them too, but then whoever reads the bucket could forge any client's ticket.

`BenchmarkFirstConnection` took 0.98 ms for both ends together, against 1.55, and an earlier run on a busier machine 1.27 against 1.47. Over half of what is left is the exchange of keys. No round trip is saved, and the effect on a growth was not measured.
