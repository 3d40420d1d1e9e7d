# N202: a squashed root got into a closed folder

Found by a tester, a model. 0.5.0 had it too. **Fixed.**

## How it showed
While a user worked in his folder of mode 700, a squashed root at `nice 19` read and overwrote files below it within 114 tries. With `--ask-names` an ordinary root did, once in some thousands.
With no race at all, `stat --cached=always` and `realpath` showed root the names that the user had looked up.

## Cause
A refused look-up makes the kernel drop the name for everybody. So since [S4](S4-squashed-root-in-a-closed-folder.md) the mount answered root's look-up, and counted on refusing its next request.
It forced that request by giving no timeout for 100 ms, which a starved caller outlasts. Some calls send no next request at all.

## Fix
That trick is deleted: no look-up in a closed folder is ever answered for a squashed root. The refusal comes one step earlier instead. A closed folder's attributes have no timeout, so each walk through it asks for them, and an error there drops no name.
The caller's kernel stack tells that request from a `stat` of the folder itself. Where there is no stack to read, or the folder has been closed between the two steps, the look-up is refused. That can detach the mounts below the name, as it already did for unseen callers.

We also considered giving no timeout below a closed folder. That would have cost every user a request for each step, and left the calls that ask nothing.

`access` had the same 100 ms, for a squashed root and for immutable inodes. The node now gets no timeout until that caller's next request, or its end.

## Cost
A refused walk costs a read of the caller's stack. A user whose right to a closed folder depends on a secondary group or an ACL has his groups read once more for each step.

## Tests
`TestASquashedRootLearnsNothingOfNamesThatTheirOwnerHasUsed`, `TestASquashedRootIsRefusedBeforeItsLookUpOnlyByTheRule`, `TestAccessTellsASquashedRootTheTruthHoweverLateItWakes`, and the race of [N201](N201-an-old-mode-comes-back.md).
