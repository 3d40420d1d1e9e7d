# F18: a call that `FS.Close` cut off gave a bare EINTR

**Found by** a tester, a model.

**How it showed.** A write that was waiting when the Go client was closed gave EINTR, where `fs.ErrClosed` was due.

**Cause.** Waits inside the client give EINTR when any context ends, and that was translated only if the caller's own had.

**Fix.** Any other EINTR becomes `fs.ErrClosed`.

**Cost.** None.

**Test.** `client.TestCallsThatCloseCutsOffSayThatItIsClosed`, which fails without the fix.
