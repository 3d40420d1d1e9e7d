# F33: a frame that another worker has rendered again cannot be renamed on the first

**Found by** a tester, a model, on real processes.

**How it showed.** With `--save-on-close`, a worker lost writes to a quota. Another wrote the whole file again, and the first still got EDQUOT from each rename of it.

**Cause.** Only the mount's own change cleared its note of the loss.

**Fix.** The mount notes the version of the bytes at the loss, and a later one clears that note.

**Cost.** One `stat` for each loss, and for each rename of such a file.

**Test.** `mount.TestAQuotaLeavesAPrefixOfTheUnsavedWrites`.

**That fix missed the commonest case,** as another tester, a model, showed. If the frame was rewritten while its first worker was frozen, the version at the loss was already the rewrite's. A remount also forgot the version.

Now, if the owner hears of the loss and finds nothing to mark, the mount notes the version after its own last change. The owner keeps the first lease that was broken since the bytes changed, where it kept the last, so that a second break does not pass for a rewrite.
The version is in the keeper's record, with a tag beside it, since 0.4.0 leaves those words unset. By reasoning, this adds no call.

We passed over trusting the mount's own version alone, since a write may have been made whose reply was lost. We also passed over trusting the owner alone, since a salvage can lose the lease.

The version after the mount's last change was at first only in memory, so a successor that learnt of the loss still refused. It is now in the record too.

**What is left.** No tree serves below level 5 any more. A loss that a mount has carried through its remounts since then has no version. The mount then refuses a file that was rewritten before it learnt of the loss, since the later version may be that of its own write whose reply was lost. Any other worker can rename the file.

**Tests.** `mount.TestAFileThatWasRewrittenBeforeItsWriterLearntOfALossIsRenamed` and `fsclient.TestALaterBrokenLeaseDoesNotHideALostWrite`.
`mount.TestAFileThatWasRewrittenBeforeASuccessorLearntOfALossIsRenamed` was seen to fail without the version in the record.
