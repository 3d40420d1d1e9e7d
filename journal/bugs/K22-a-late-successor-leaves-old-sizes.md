# After a crash, a successor that was slow to start left mappings their old ends

**Found by** the authors, models, by reading, as a possible cause of one SIGBUS in `shoal check every-way` on starved processors. The fixer of the mount, a model, staged it. That run left no evidence, so it may have been [K18](K18-a-late-server-leaves-old-sizes.md) or [M24](M24-frozen-server-leaves-a-logs-old-end.md).

**How it showed.** The serving process was killed, and its successor was held up. Once the leases had run out another mount grew a mapped file. A fault past the old end got SIGBUS where it should have waited.

**Cause.** The keeper raised the sizes only after a stall. After a crash it counted on a successor within the lease.

**Fix.** If none has taken over by the dead server's deadline, the keeper does what it does for a stall (`leasedUntil` in `frontend/mount/keeper/keeper.go`). No server is answering then, so K18's objection does not apply.

**Test.** `mount.TestALateSuccessorLeavesNoOldEnd`, seen to fail without the fix. The other tests of crashes, but for the controls, also passed with every successor 2.8 s late.

**Cost.** An append that begins during such a start reports a wrong offset, and is checked against its limit at the raised size, as in a freeze.
