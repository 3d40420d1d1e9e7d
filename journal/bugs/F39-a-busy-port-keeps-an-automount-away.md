# F39: a busy metrics port kept an automount from coming back

**Found by** a tester, a model.

**How it showed.** An idle mount with `metrics-listen` expired while a container still had it. The next job on the host got ENODEV.

**Cause.** The old mount lived on for the container, and kept the port. The new one failed for want of it.

**Fix.** An unattended mount goes on without a port that is in use, and its serving process tries that again each second. A mount that an automounter starts now counts as unattended, also for its log. A mount by hand still fails.

**Cost.** Until the old mount ends, the port shows that one's metrics.

**Test.** `cli.TestScripts/fstab`, seen to fail without the fix.
