# V201: joining nodes fetched every small file near a hot one

Found on 95 virtual machines by a tester, a model.

## How it showed

A cluster grew from 6 to 60 nodes under 4,056 clients, with no fault. Four seconds after the last handoff, all new nodes began to load what had been hot. For 50 MB of such files they fetched 3.9 GB ahead.
Calls took up to 41 s, and eight sound nodes were declared down.

## Cause

An owner takes two cold reads of small files for the start of a job, and fetches their folder and its neighbours ahead. It could not tell a program's read from a node's own loading, so one guess set off others.
The budget for that was in bytes alone, which allowed each node 130,000 files of 512 bytes a second.

## Fix

- A request for a chunk's place says whether a program waits for it. If none does, it sets off nothing. An owner of 0.6.0 ignores that hint.
- Fetching ahead is charged at least 8 KiB for each file and 64 KiB for each GET, so a node makes do with 8,192 files or 1,024 GETs a second.
- The nodes of a growth begin to load at different times within 2 s.

With 240 hot files among 24,000, three joining nodes made the cluster fetch 25,800 files' worth ahead. Now it fetches none. [At size](../resizing-under-4000-clients.md), growths with the lists present then kept calls under 1 s, but readers could still [start the same work](V223-cold-reads-make-every-node-go-through-the-tree.md).

## Cost

A new node is warm up to 2 s later. `shoal warm` and a client's hints no longer start the fetching of whole folders.

## Tests

`shard.TestNodesThatLoadWhatWasHotFetchNoOtherFiles` and `tier.TestFetchingAheadIsChargedForEachTinyChunk`.
