# A write got EIO after a cut of over ten minutes

**Found by** the review of the code, a model.

**How it showed.** A write went into a connection that had just been cut. Half an hour later it failed with EIO, though it had never arrived.

**Cause.** A shard drops answers after eleven minutes. A retry that finds none then cannot tell a change that was never made from one whose answer has gone, and must not make it twice.

**Fix.** Before it drops answers, a shard marks each client that its node misses. The mark holds the position up to which answers had been dropped by then, and none of that client's is dropped while it stands. So for that client a missing answer shows that the change was never made. The mark goes once the client is heard, or has been silent for a day, as its open files do. Safety rests on the mark alone, and not on who is thought silent.

**Test.** `simulation.TestAWriteOutlastsACutOfHalfAnHour`, which failed before, `fsclient.TestAnAnswerIsKeptForAClientThatIsCutOff` and `namespace.TestASilentClientsAnswersAreSparedUntilItIsHeard`. `TestAChangeWhoseAnswerWasForgottenIsNotRepeated` now has the clocks skip a day of its cut, and demands the same as before.

**Cost.** One key in each shard for each dead worker, and its answers, for a day. The mark is an answer in a slot that no ticket can name, so the format has no new kind of key. After a cut of over a day the change still fails with EIO, which `simulation.TestAWriteOutlastsACutOfOverADay` shows on request, in about 15 minutes. Some bound is forced, or each dead worker would keep its keys for ever.

**Wrong guesses.** Sparing a silent client's answers alone, as an earlier trial did, misses the case that was found, since a change that never arrived has none. We first left this open because a key in 1,024 shards for each dead worker seemed too much. It is less than the answers that each living worker has.
