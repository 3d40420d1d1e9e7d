# N29: a rename through `..` went to the folder's old parent

Found by a test of [N21](N21-estale-from-moving-folders.md), which failed in one of ten runs under the race detector.

## How it showed
A job was in a folder that another mount had moved, while a slow rename on its own mount held that move up for 3 s. Its rename of `draft` to `../frame` succeeded, and put the file beside the folder's old place.

## Cause
A repeated call goes on after 1 s if it has looked the folder up, since it may then hold the locks. But the thread's look-ups from an earlier call counted too. The test met that only when Go gave it a thread that had been in the folder.

## Fix
Look-ups from before the call was sent back no longer count. A mount that can read its caller's stack does not guess at all ([N28](N28-a-rename-waits-for-the-move-that-it-blocks.md)).

## What is left
By reasoning, on a mount that cannot read stacks: if the repeat looks the folder up and then fails without a request, the thread's next call is taken for that repeat. It can then get the old parent, if the folder moves just then and the move is held up for over 1 s. That is listed with N28.

## Test
`TestARenameFromAMovedFolderOutlastsALongWaitForTheMove`, which now stages the earlier look-up.

## Cost
None.
