# B32: cold reads hang while most nodes get only SlowDown

Found by a developer, a model, who followed [B30](B30-spot-nodes-without-the-bucket.md)'s last lead in virtual time.

## How it showed

Some of twelve nodes, none of them a spot node, got SlowDown to every request, while the store served the rest. A client then read 60 cold files at once. Each row is from three runs.

| Nodes refused | The longest read | What became of those nodes |
| --- | --- | --- |
| 1 | Under 1 s with warm metadata, and otherwise 13 to 14 s | It was kept out of service. |
| 3 | 18 to 30 s | They were kept out of service. |
| 9 | Between 18 and 46 reads had not ended after 200 s. | `shoal status` named them, but several stayed in service. |

## Cause

The planner relieves at most a third of the nodes, so that a fault of its own judgement cannot take the cluster away. A node that cannot reach the bucket at all is taken for down, beyond that limit, but SlowDown counts as having reached it.
So the others keep their shards, whose cold metadata they cannot load. Each round of a read also asks the same three holders of a chunk, which may all be refused.

## Fix

A node whose pulses and reads of the configuration all get SlowDown counts as having no bucket, but only while nodes in two zones have had no SlowDown for six pulses.
Without that condition, one tight limit for the whole bucket would have unlucky nodes taken for down, and each takeover needs more PUTs.
Our first try failed one run of two, in which every watcher was refused and so had nothing to compare with. Such a watcher now plans only if no other node can.

Letting a read's later rounds ask other nodes was not built. It would mend only the bytes, and not the metadata.

## Cost

The shards gather on the nodes that the store serves, however few. Cold reads still wait until the verdict, and took from 14 to 35 s in 48 runs of the two tests.

## Tests

`simulation.TestColdReadsEndWhileMostOfTheNodesGetOnlySlowDown` and `TestColdReadsEndWhileAThirdOfTheNodesGetOnlySlowDown`.
