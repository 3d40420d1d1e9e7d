# F33: a frame that another worker has rendered again cannot be renamed on the first

**Found by** a tester, a model, on real processes.

**How it showed.** With `--save-on-close`, a worker lost writes to a quota. Another wrote the whole file again, and the first still got EDQUOT from each rename of it.

**Cause.** Only the mount's own change cleared its note of the loss.

**Fix.** The mount notes the version of the bytes at the loss, and a later one clears that note. The version is only in memory, so a mount that has restarted since still refuses until it changes the file itself.

**Cost.** One `stat` for each loss, and for each rename of such a file.

**Test.** `mount.TestAQuotaLeavesAPrefixOfTheUnsavedWrites`.
