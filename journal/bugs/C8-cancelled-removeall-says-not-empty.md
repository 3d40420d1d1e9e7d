# A `RemoveAll` that ran out of time said that the folder was not empty

**Found by** the tester of the clients, a model.

**How it showed.** With short limits, a third of the calls that ran out of time gave ENOTEMPTY.

**Cause.** After ENOTEMPTY it looks the folder up, and kept the first error if that failed for any reason. `MkdirAll` and `Link` dropped the error of their second look in the same way.

**Fix.** A second look that has no answer gives its own error.

**Test.** `client.TestARemoveAllThatRunsOutOfTimeSaysSo`, seen to fail without the fix. So were `TestAMkdirAllThatRunsOutOfTimeSaysSo` and `TestALinkThatRunsOutOfTimeSaysSo`.

**Cost.** None.
