# Stop hooks that fail side by side are called unfinished (open)

**Found by** a tester of the latest fixes, a model.

**How it showed.** With `--stop 'exit 1'` and twelve nodes leaving, a third of the runs were logged as unfinished, and their names stayed claimed until a repeat.

**Cause.** By reading, O39's second fix. After a failure the hook's lock is closed and taken afresh, to see whether anything still holds it. Another hook that is between its fork and its exec has a copy of the descriptor.

**Fix.** None yet, since it errs on the safe side. Trying the lock again for a while would also put off the killing of what a hook has really left. A mutex round the start of each hook and the second look is the design to try.

**Test.** `cli.TestHooksThatFailSideBySideAreFinished` is expected to fail.

**Cost.** None.
