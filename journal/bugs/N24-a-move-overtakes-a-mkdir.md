# N24: `mkdir` gave ESTALE when another mount moved the folder that it had found

Found by a load of six jobs that churned a dozen folder names on two mounts, written by a developer, a model, while looking for a stall. **Fixed for a mount of root's that sees its callers.**

## How it showed
One of 5,077 calls of `mkdir` failed with ESTALE where EEXIST was due. It changed nothing.

## Cause
A log of all requests showed it. The look-up was answered, and before its caller woke the mount's own walk had given the kernel that folder at its next place. So the caller had to move it back, with locks
that the kernel only tries, and a rename had them. The kernel does not repeat the look-up of a name that a call creates. The walk began with that very look-up, which had seen that the folder had moved, so the window was wide.

## Fix
Before it walks to a folder's new parent, the mount waits for the lock of the old one. A caller has that until it has acted on its reply. The move needs that lock to be free anyway. After 1 s the try counts as failed, since the lock's holder may be waiting for this move. The first form had no such limit, and by reasoning could have deadlocked.

A program's own walk to the new place could overtake the caller in the same way. Such a call needs only to know that the name is taken. So where its stack shows a first look-up of the name that it creates, it gets a stand-in, which the kernel never has to move.
That also spares the folder the twin that `mkdir -p` used to make of it.

The first form of that also gave one to overlayfs, which keeps what it finds. With the tree as a lower layer, `mkdir` of a folder that was there left it ESTALE for good. A new tester of the fixes, a model, found that.
A stack that goes through such a file system now gets none (`TestAFolderThatAMkdirFindsThroughAnOverlayStaysUsable`).

## What is left
Without the stack the mount cannot tell that name from a step of the path, which must not get a stand-in. A walk can still overtake the caller there.

## Tests
`TestAMkdirThatAMoveOvertakesFindsTheFolder` and `TestAMkdirThatAWalkOvertakesFindsTheFolder`. `TestAMkdirWithNoStackToReadThatAWalkOvertakesFindsTheFolder` is expected to fail.

## Cost
One more notification for each move to another parent that the mount follows, and a read in `/proc` for each look-up of a folder that the kernel does not have there. Not measured.
