# An undo succeeded, and the stop or drain then happened all the same

**Found by** the tester of the operator's tools, a model.

**How it showed.** The store took 3 s over a PUT. The operator interrupted `shoal stop` and undid it, with success. Seconds later every node had exited.

**Cause.** A node was still storing the request. The undo found nothing to change, and so stored nothing that could make that PUT fail. A node also went on with a request whose maker had left.

**Fix.** An undo always takes an epoch. A node drops a request whose maker has left before it is drafted, also when it must try again.

**Test.** `admin.TestAnUndoIsNotOvertakenByWhatItUndoes`.

**Cost.** One epoch for each repeated undo.
