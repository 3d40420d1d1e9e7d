# L40: an unlock returns before the client has forgotten the file's locks

**Found by** CI, in which `TestLocksLastUntilGivenUpOrLost` failed once. Its log was lost.

**How it showed.** Four copies of the test on three busy cores, under the race detector, failed in 2 of 102 runs with `locks left: true`.

**Cause.** A request handed its outcome to the caller, and only then passed on its turn, which is what removes an idle file from the table of locks. No lock was held, so no program could notice.

**Fix.** Both happen under one hold of the table's mutex.

**Cost.** None.

**Test.** `fsclient.TestLocksLastUntilGivenUpOrLost`, unchanged.
