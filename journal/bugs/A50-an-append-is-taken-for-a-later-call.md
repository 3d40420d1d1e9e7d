# A50: an asynchronous append is taken for its thread's later call

**Found by** the fixer of [A48](A48-an-append-without-the-lock-overwrites.md), a model.

**How it showed.** A thread submitted a write by AIO at the end of a log, and went on to `write` or `sendfile` to a pipe. Another mount appended. The write was made with no condition, so an append by flag would have overwritten that record.

A tester, a model, met it on real mounts too, where it cost 2 of 9,701 records.

**Cause.** The mount believed that a thread waits inside `io_submit` for its append, so that any other call which writes must be the request's own. A48 shows when it does not wait.

**Fix.** Unless a request extends the file, a plain write explains it only if it is to that file and covers its offset. A `sendfile`, `splice` or `copy_file_range` does only if its target is that file.

**Cost.** Such a request takes one or two more looks into `/proc`. This was reasoned, and not timed.

**Test.** `mount.TestAWriteAtAnOldEndIsNotTakenForALaterCall`.
