# N207: in an outage, a warm name waited for its cold neighbours

Found by a tester, a model. 0.5.0 had it too. **Fixed.**

## How it showed
The bucket was down. A job's second `stat` in a folder hung, although the nodes had that name and its inode.

## Cause
After a few misses the client fetches the folder's listing with its inodes, and the program waited for that guess without a limit. So it did for the inodes of a listing that it already had, for an immutable folder, and in a tree that is being removed. A plain listing could also join a guess that was under way.

## Fix
All of those run in the background. The call waits for 500 ms and four round trips at most, and then asks for only what it needs. A shorter wait would give up on guesses that a sound bucket is about to answer.

## Cost
Each guess starts a goroutine. In an outage each costs its caller half a second, and guesses in one folder become rarer fourfold each time.

## Test
`shard.TestWarmNamesDoNotWaitForTheirColdNeighbours`.
