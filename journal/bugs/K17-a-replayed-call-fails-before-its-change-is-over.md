# A call that a successor failed could take effect afterwards

**Found by** the review of the code, a model, as a lead.

**How it showed.** With the nodes paused, a write was under way while its serving process panicked three times. The program got EIO 23 ms after the last panic, while the request lay in a node's socket.

**Cause.** A successor withdrew a predecessor's change only if the replayed call came as far as repeating it. A call that is given up after three panics, that is refused by an earlier check, or that meets a stopping mount, does not. Its slot was simply freed, or after three panics never.

**Fix.** Every failure of a replayed request first withdraws the ticket in its receipt, in the one place where requests are failed.

**Test.** `mount.TestACallThatIsGivenUpAfterThreePanicsLastsUntilItsChangeIsOver` and `fsclient.TestAChangeThatASuccessorDoesNotRepeatNeverLands`. Both were seen to fail without the withdrawal.

**Cost.** In an outage such a call fails up to 6.2 s later.
