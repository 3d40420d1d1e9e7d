# B3: one node's refused keys gave programs EIO

Found by the review of the whole system, a model.

## How it showed

The store began to refuse the keys of one node of three, as when a machine misses a rotation. Cold reads failed until the planner had taken the node out.

## Cause

After eight refusals the node's answer was final, for clients and for other nodes alike.

## Fix

Before it gives up on a GET, the node asks one node in each zone to try the same object. If any is not refused, its answer is "busy": readers go to another cache node, and calls to its shards wait until those have moved.

Having readers try elsewhere would not be enough, since only the owner can read a shard's metadata. A grace period before the error was passed over too: it would be a guess at how long a relief takes, and would delay the true error.

## Tests

`TestRefusedKeysGiveAnErrorOnlyIfNoNodesWork`.

## Cost

A new call between nodes, and up to three more GETs for each that is refused.
