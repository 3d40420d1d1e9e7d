# After a crash in a partial unlock, a holder that had lost its lock still wrote

**Found by** the tester of the clients, a model.

**How it showed.** A job held two records, and unlocked one during a cut. The serving process crashed, and a rival broke the lock and wrote the other record. After the cut the job overwrote that, with no error.

**Cause.** A file was saved as in doubt for any unlock. A successor that finds no lock for such a file concludes that its predecessor gave them up, and so marked nothing as lost.

**Fix.** A file is in doubt only if the unlock would leave it no lock.

**Test.** `fsclient.TestACrashInAPartialUnlockHidesNoLostLock`, seen to fail without the fix.

**Cost.** None.
