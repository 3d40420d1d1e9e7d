# X23: a long append can land in part (open)

**Found by** a reviewer of the documents, a model. A tester, a model, met it at a quota.

**How it shows.** An append of over 1 MiB meets a quota, a kill or a cut between two pieces. The first pieces stay, and the call returns their count if it still can.

**Cause.** A change has at most 1 MiB, and the write lease only keeps other writers out.

**Why it is open.** To take the pieces back would hide bytes that readers on the same client may have seen. A local disk that runs out of room gives a short write too.

**Test.** `fsclient.TestALongAppendThatMeetsAQuotaLandsWholeOrNotAtAll`, marked as expected to fail.

**A second look,** by a fixer, a model, built nothing. To check the quota first would not help, since another file can take the room between two pieces, and a kill or a cut would stay.
Only a commit of several pieces at once would do, and the journal has no such change.
