# Q6: a scratch file stayed charged after a remount, or after `FS.Close`

**Found by** two testers, both models.

**How it showed.** A job wrote to a file that it had removed. After `shoal remount` or `FS.Close`, the empty project gave EDQUOT until the purge, minutes later.

**Cause.** Only the process that had made the file grow knew that its last close was worth a refund, and only `File.Close` sent one.

**Fix.** A successor sends one for each file that it has inherited open for writing. A client that ends without a successor sends those of its open files.

**Cost.** One commit in the background for each such inherited file.

**Test.** `mount.TestAScratchFileIsRefundedAfterARestart` and `fsclient.TestAClientThatEndsRefundsItsOpenScratchFile`.
