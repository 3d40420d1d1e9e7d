# B32: cold reads hang while most nodes get only SlowDown

Found by a developer, a model, who followed [B30](B30-spot-nodes-without-the-bucket.md)'s last lead in virtual time. **It is open.**

## How it shows

Some of twelve nodes, none of them a spot node, got SlowDown to every request, while the store served the rest. A client then read 60 cold files at once. Each row is from three runs.

| Nodes refused | The longest read | What became of those nodes |
| --- | --- | --- |
| 1 | Under 1 s with warm metadata, and otherwise 13 to 14 s | It was kept out of service. |
| 3 | 18 to 30 s | They were kept out of service. |
| 9 | Between 18 and 46 reads had not ended after 200 s. | `shoal status` named them, but several stayed in service. |

## Cause

The planner relieves at most a third of the nodes, so that a fault of its own judgement cannot take the cluster away. A node that cannot reach the bucket at all is taken for down, beyond that limit, but SlowDown counts as having reached it.
So the others keep their shards, whose cold metadata they cannot load. Each round of a read also asks the same three holders of a chunk, which may all be refused.

## What might fix it

Neither was built.

| Option | The difficulty |
| --- | --- |
| A read's later rounds ask other nodes | It mends only the bytes, and not the metadata. When the bucket is slow for everybody, it multiplies the fetches. |
| Lasting SlowDown counts as having no bucket | Under one tight limit for the whole bucket, unlucky nodes would be taken for down, and each takeover needs more PUTs. |

## Tests

`simulation.TestColdReadsEndWhileMostOfTheNodesGetOnlySlowDown` is expected to fail. It also checks that the reads end once those nodes are drained.
`TestColdReadsEndWhileAThirdOfTheNodesGetOnlySlowDown` refuses four nodes of twelve, and runs on request. It passed 12 runs of 12, and then failed one of 25 for a reviewer, a model.
