# Stop hooks that failed side by side were called unfinished

**Found by** a tester of the latest fixes, a model.

**How it showed.** With `--stop 'exit 1'` and twelve nodes leaving, a third of the runs were logged as unfinished, and their names stayed claimed until a repeat.

**Cause.** O39's second fix. After a failure the hook's lock is closed and taken afresh, to see whether anything still holds it. Another hook that was between its fork and its exec had a copy of the descriptor.

**Fix.** Hooks start one at a time, and a failed hook's lock is closed between two starts. A start lasts until the new shell has closed a pipe. By reading, Go's `Start` alone is not enough: it can return while the kernel is still closing the child's descriptors.

**Passed over.** Trying the lock again for a while would also put off the killing of what a hook has really left.

**Test.** `cli.TestHooksThatFailSideBySideAreFinished` failed 20 times of 20 without the fix, and passed 200 times with it.

**Cost.** A few milliseconds between the starts of hooks, which still run side by side.
