# D6: a clone that fails can hang for good

**Found by** CI, in which `TestScripts/projects` hung for 432 s. A tester, a model, repeated it on three real nodes in 27 of 1,500 refused clones.

**How it showed.** A clone met a quota while another client was making changes. The command said nothing and never ended, and its hidden folder kept the project's room.
`TestACloneThatMeetsAQuotaLeavesNoCharge` timed out in the same way in 1 of 725 runs.

**Cause.** One file's error cancels the job's other changes. One that had just got its turn in the send window then failed to get a ticket, and returned without giving the turn back.
Under contention a change needs the whole window, so the first removal of the clean-up waited for ever. The `defer` that used to cover this had been replaced by a call further down, so that a refund could get a turn.

**Fix.** One try is a function of its own, which defers the return of its turn. The wait for refunds is outside it.

**Cost.** None.

**Test.** `fsclient.TestACancelledChangeGivesItsTurnBack` cancels a change at each of its first eight looks at its context. It fails every time without the fix.
