# X6: an asynchronous write was appended, though it had an offset

**Found by** the author of [the design for old ends](../old-ends.md), a model, by reasoning. Another then staged it on real mounts.

**How it showed.** In two ways, each with no error.

- A thread submitted a write by AIO, and went on to an `RWF_APPEND`. Another worker truncated the file just then. The first write landed at the end.
- A thread submitted an `RWF_NOAPPEND` through an `O_APPEND` descriptor, and then slept in a write to a pipe. The first write landed at the end. That needs no second worker.

**Cause.** The mount took the request for that of the call in which its thread slept. In the first case it relied on the rule that no asynchronous write extends a file, which holds only for the kernel's size. In the second it checked nothing.

**Fix.** A request through `O_APPEND` at a possible end is an append either way. Any other counts as a seen append only if its thread has sent no later request.

**Cost.** Each `RWF_APPEND` takes another look at `/proc` and at the kernel's queue. That was not timed.

**Tests.** `mount.TestAnAsynchronousWriteIsNotTakenForItsThreadsAppend` and `TestAnAsynchronousWriteInPlaceDoesNotAppendAsItsThreadWritesToAPipe`, both seen to fail without the fix.
