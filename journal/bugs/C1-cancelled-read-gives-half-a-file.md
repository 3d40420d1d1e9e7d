# A cancelled `ReadFile` gave part of a file with no error

**Found by** the tester of the clients, a model.

**How it showed.** Tasks shared an `errgroup`'s context. One failed with an error that wrapped `io.EOF`, and another's `ReadFile` of a 16 MiB frame returned what it had so far and a nil error, in 19 or 20 tries of 20. If the first had failed on a missing file, the cancelled call said that its own file did not exist.

**Cause.** The client put `context.Cause`, which is any error of the program's, into the chain of its own errors. `ReadFile` then found `io.EOF` in that chain. One level down, a cause that was a bare errno passed for the owner's answer, and merged look-ups would have handed it to other callers.

**Fix.** A cancelled call wraps `ctx.Err()`, and has the cause only in its text. `Dial` does the same. `ReadFile` compares with `io.EOF` itself. The inner client takes no errno for an answer that is also its context's cause.

**Test.** `client.TestTheCauseOfACancellationPassesForNoAnswer`, with a wrapped `io.EOF`, a path error and a bare errno.

**Cost.** A program that looked for its own cause with `errors.Is` must ask `context.Cause` now. The changelog says so.

**Passed over.** Hiding the cause at the door, with a context that has no values, would have covered every path at once. But each derived context would then need a goroutine of its own.
