# I23: an export's mark vouched for a copy that had been rewritten

**Found by** a fixer, a model, by reading the code.

**How it showed.** An exported file got other bytes, and its modification time was put back. The next export skipped it. A test even expected that.

**Cause.** The mark in the access time, from the fix of [O113](O113-a-touched-copy-hides-new-bytes.md), told only of the original, and a write does not move that time.

**Fix.** The mark also has the copy's own number and change time. Setting it moves that time, so it has the time to 50 ms, and an export outlasts that step before it returns.

**Tests.** `transfer.TestBytesThatChangeUnderTheSameSizeAndTimeAreFound`.

**Cost.** Each exported file takes five more system calls, and an export 70 ms more. A new hard link to a copy has it compared or copied once.
