# A Go program's own truncation cut into its long append

**Found by** a tester of the fixes of locks and of the Go client, a model.

**How it showed.** One goroutine appended long records and another emptied the log. 11 appends of 100 failed with EIO, and left the tail of a record.

**Cause.** The fix of C7 made only appends take turns, and the write lease does not keep its holder out.

**Fix.** In a client with no kernel, a long append has its file alone, and every other change to the file shares it. Short appends overlap in time again.

**Test.** `client.TestALongAppendIsOneStepBesideItsOwnClientsTruncations`, seen to fail without the fix.

**Cost.** A map entry for each change of a Go client. Not measured.
