# A cancelled append of over 1 MiB left half a record

**Found by** the tester of the mount, a model.

**How it showed.** 104 of 1,266 long appends that a Go program cancelled had landed in part, with no fault. The count that `Write` returned was true, but others then appended behind the half record.

**Cause.** The append stopped between two pieces when its context ended.

**Fix.** Once its first piece has landed it goes on, for as long as the cluster takes each piece within 3 s (`pieceContext` in `frontend/fsclient/append.go`).

**Passed over.** Going on through any outage, since a cancelled call must return. So a client that is cut off in the middle can still leave a part, as it can without cancelling. Cutting the part off again needs the cluster too.

**Test.** `client.TestALongAppendThatIsCancelledLandsWholeOrNotAtAll`, seen to fail without the fix.

**Cost.** Such a call returns only when the append is over, or up to 9.2 s after the cluster has stopped answering.
