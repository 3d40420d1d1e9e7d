# N1: a folder with a frame in it listed as empty

Found by the review of the whole system, a model.

## How it showed
A cleaner kept calling `rmdir` on a full folder, and another mount exchanged that with an empty one. On the cleaner's mount the full one then listed as empty and refused creates, for good: 50 of 60 folders.

## Cause
RMDIR carries only a name. The cluster removed what had the name by then, and the kernel marked as dead what it had looked up before.

## Fix
The mount sends the folder that the kernel holds, and the owner refuses with ESTALE if the name stands for another. The kernel then repeats the call. If the first folder is gone anyway, the mount sends the change
again without the condition. A rename over a folder had the same mistake, and gets the same. For a caller with no thread id, every folder that was shown under the name since the lock was last free must be the one, or gone.
Counting each folder that had ever been there refused the repeat too.

The kernel repeats only once, and the call can lose again. So the repeat's look-up gets a stand-in, which the kernel may take for dead, and its change needs no condition.

## Test
`TestAFolderThatIsExchangedBeforeItsRemovalStaysAlive` and `TestRemovingAFolderThatKeepsBeingExchangedIsNeverStale`.

## Cost
`Remove` and `Rename` have a new field. A caller that the mount cannot see, and that loses this race twice, fails with ESTALE, and changes nothing.
