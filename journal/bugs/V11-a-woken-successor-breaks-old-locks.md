# V11: a woken successor broke the locks of sound mounts of 0.3.0

Found on real processes by a tester, a model.

## How it showed

A node was killed while the bucket was down. Another worker then got a lock that a sound mount of 0.3.0 still held, and that mount's stores to a mapping were lost.

## Cause

Such a mount does not hear of [woken successors](../dormant-successors.md), so its renewals went to the dead owner. The successor took that silence for its death.

## Fix

Until a configuration lists the successor, a holder counts as silent only for as long as the node itself is known to miss its heartbeats. Removed files do not age meanwhile.

## Cost

If the successor's node had not been hearing from a worker that dies, that worker's locks pass on only once the bucket is back.

## Tests

`simulation.TestAWokenSuccessorBreaksNoLockOfAHolderThatMayNotHaveFoundIt`.
